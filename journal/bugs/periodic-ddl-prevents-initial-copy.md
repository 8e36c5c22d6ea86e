# Periodic DDL kept the initial copy from beginning

Found by the stress tester, a model. With 600 tables and a view that was replaced twice a second, a target had no schema after 90 s.

**Cause.** The server prints definitions from its latest catalog, so a dump was discarded after any `ALTER`, `DROP` or `REPLACE`
anywhere in the database.

**Fix.** The dump is discarded only if a catalog row of its snapshot has changed as well. Objects that are newer than the snapshot do
not count, nor does the replacement of a view or a function, which the log repeats. The comparison runs at the
first output of `pg_dump`, before a statement that has waited for its table locks can commit. A lock that makes DDL wait was rejected: the
waiting statement holds locks that `pg_dump` needs, a deadlock that the server cannot see.

That left statements that alter or drop an older object without waiting for `pg_dump`, such as `ALTER TYPE ... RENAME`. After three
discarded dumps, an event trigger now makes them wait at their start. Only a transaction without an ID waits, which holds no lock that
`pg_dump` needs.

**Cost.** Each dump reads the catalogs twice more. Such DDL can wait for one dump. DDL in a transaction that has already written can
still cause another dump.

**Test.** `TestDumpIsDiscardedOnlyIfItsDefinitionsChanged` and `TestDDLWaitsForTheDumpAfterItHasInvalidatedThree` in
`internal/schema`.
