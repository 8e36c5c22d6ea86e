# A clock that was set back admitted a transaction that began on the replica

Found by the tester of the core, a model.

**Symptom.** A direct transaction read a row on the target, whose clock was then set back. After the cutover it overwrote a later update.

**Cause.** The fence compared the transaction's timestamp with the clock's time at the opening, which was now earlier.

**Fix.** The opening records the later of the clock and the start of every open transaction. While that time is ahead of the clock, the nodes compute it
again every 2 s. This also ends the refusals after a jump that follows the opening, which used to last for the length of the jump.

**Cost.** The opening reads every backend's status, after it has admitted the gateways' writes. After such a jump, writes without an epoch are refused
until the older transactions end. Without `pg_read_all_stats` or `track_activities`, their starts are invisible.

**Test.** `TestTransactionFromBeforeTheOpeningCannotWriteAfterTheClockIsSetBack`.
