# After a failed `start`, a restart of the source stopped every write

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** `start` was interrupted after it had fenced one shard. When that server restarted later, every write failed
with SQLSTATE 25006, although all nodes ran.

**Cause.** Only the log's leader confirmed a start, and the phases idle and stopped have no leader.

**Fix.** In those phases the stores of the primary site check the server each second and confirm it. A node that was
restored also knows only the phase idle, so there they first require that no anchor or log exists and that every
replica's agent knows no later phase. Admitting writes until the first anchor was rejected, because a backup from that
time would then accept writes.

**Cost.** One short connection a second from each of those stores, outside a migration. After a failed `start`, a
restart still needs the nodes or `confirm_start`.

**Test.** `TestRestartOutsideAMigrationIsConfirmed`.
