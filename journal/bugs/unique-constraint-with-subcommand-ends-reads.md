# A unique constraint among other subcommands ended the reads of replicas

**Found by** the tester of the later replay fixes, a model.

**How it showed.** `ALTER TABLE ... ADD UNIQUE (stops), ADD note text` failed on replicas that store a long value with LZ4.

**Cause.** The retry with pglz ran after later changes of the log, so it accepted only statements that change no row.

**Fix.** At the first such failure the applier rolls its transaction back, stores the named columns with pglz, waits for older
snapshots, and applies the transaction again. The statement keeps its position, so its form does not matter. From then on that
agent's applier writes no LZ4, which covers rows of the same transaction. The later retry remains for a failure in a resync.

**Not chosen.** Recompressing inside the transaction, because the build also indexes the old row versions. Giving up LZ4, which
slows every copy of large values and leaves the existing ones.

**Cost.** The replica lags during the update and for up to 30 s more. A longer snapshot there still leaves the statement to the operator.

**Test.** `TestStatementWithSeveralSubcommandsBuildsAnIndexThatFitsOnlyWithPglz` in `internal/replica`.
