# A cutover waited long for the standby's read of a repaired table

Seen once in the one-log test, after a failover. The causes were found by reading the code, and the fixes have no test of their own.

**Causes.** The table waited behind the background comparisons of its round, and then for its index check. A host that rejoined after a failover
also had no record, so the table was read again although both servers had been equal since the repair.

**Fix.** Requested tables come first and end a background round, the condition ends before the index check, and a rejoining host inherits that comparison.
