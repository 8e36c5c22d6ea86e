# Creating a slot on a standby stopped its replay

Found by an end-to-end test on PostgreSQL 16, whose session on the standby was ended by a recovery conflict after 30 s.

**Cause.** `pg_create_logical_replication_slot` waits for the replay while its statement holds a snapshot. The replay of a cleanup record waits for that
snapshot until `max_standby_streaming_delay`. `hot_standby_feedback` was on; that the standby had not yet sent any feedback is inferred.

**Fix.** A WAL sender, which holds no snapshot, creates a temporary slot, and the SQL session copies it. A statement timeout would only have shortened the stall.

**Cost.** One WAL sender of the standby during the creation.

**Test.** `TestCreationOfASlotDoesNotStopTheReplay`.
