# Computed SQL makes a read endpoint writable on PostgreSQL 15

Open; found in the review of [the narrowed promises](../decisions/narrowed-promises.md) by a model.

**Symptom.** After a function has built and run `RESET transaction_read_only`, `nextval` advances the primary's sequence.

**Cause.** PostgreSQL 15 checks `SET` of that setting, but not `RESET`, and reports neither.

**Failed attempt.** `RESET` returns to the value of the login, so the read endpoint sent `transaction_read_only = on` as a startup
parameter. The server accepted it, but `RESET` still turned the setting off, and the sequence advanced.

**Rejected.** A check between statements misses both calls in one query, and no rollback undoes `nextval`. Refusing every function
with `EXECUTE` would refuse ordinary reads.

**Test.** `clients/computed_sql_defeats_read_endpoint` in `test/knownbugs`, expected to fail.
