# A target chose another replica identity during the copy

Found by the apply tester, a model. During the copy a keyless table got a unique index and `REPLICA IDENTITY DEFAULT`. The target
then ignored every update and delete while its position advanced.

**Cause.** Each copy chooses its own identity. The primary chose the index; the target had deferred it and chose `FULL`. Deferred
objects are created only if the statement's text has certain keywords and names. Dropping the identity index of a table with a
second unique index had the same effect, since that statement names neither the table nor the second index.

**Fix.** `reconcile_replica_identity` creates the table's deferred objects before it chooses, whatever the statement was. The
applier also refuses an update or delete whose key differs from the copy's, so a remaining difference stops with an error instead
of dropping changes.

**Cost.** Such a statement during the copy builds the table's deferred indexes at once.

**Test.** `TestDDLBetweenTheBarrierAndTheReadOfATable` (identity from a deferred index, dropped identity index) in
`internal/replica`. Without the fix the update is missing.
