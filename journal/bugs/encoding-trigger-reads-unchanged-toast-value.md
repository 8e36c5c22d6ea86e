# The encoding trigger converted large values that needed no check

A regression, found by the tester of the fence's fixes, a model. In WIN1252, an update of an integer beside 16 MB of `bytea` took
300 to 400 ms instead of 1 ms.

**Cause.** The trigger formatted and converted the whole row.

**Partial fix.** In a row above 512 kB it omits `bytea`, and unchanged values above 32 kB. The update takes about 70 ms.
For smaller rows the dynamic SQL costs more than it saves.

**Open.** The trigger still reads the value: `replay/encoding_trigger_reads_unchanged_toast_value`. PL/pgSQL reads every external value
when it passes a row to dynamic SQL. Naming the columns in the trigger would make `DROP COLUMN` and `ALTER TYPE` fail, and a function
for each table would be stale after DDL without event triggers.
Two more options were only compared: a transition table pairs no old row with its new one, and reading the row by its `ctid` adds a
dynamic statement to every write.

An unchanged small value is still checked, because the log repeats it, and an unassigned byte in it would stop the log.

**Test.** `TestEncodingTriggerConvertsOnlyTheValuesThatTheLogCarries` in `internal/schema/fence`.
