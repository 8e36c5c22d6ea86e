# The rows of a new unlogged table reach no replica

**Found by** a model that wrote scripts for the limits in the manual.

**How it shows.** A table that is created `UNLOGGED` after `start` stays empty on the replicas. It blocks a cutover by name.

**Cause.** Its changes are not in the WAL, so no slot and no standby has them.

**Not fixed.** The options were only compared. Refusing the statement would fail the ordinary load that fills an unlogged table and
then runs `SET LOGGED`, which replicates today. Making the table logged would put an application's scratch data into the WAL and the
log, and change what a crash does to it. A row trigger that emits markers has the same cost, and no crash would empty the replicas.

**A cutover cannot lose the rows.** Tried again with every offered acceptance: the cutover is refused and names the table. A table that
appears after the preconditions changes the catalog's version, which aborts the attempt; `test/e2e/cutover_conditions_test.go` has that case.
