# A member of `pg_write_all_data` could make an open primary refuse writes

What remained of [an earlier bug](write-all-data-opens-fence.md), reproduced by the tester of the known issues, a model. Shortened, not ended.

**Symptom.** After `setval('lagproof.accepted_epoch', 2)`, the primary of epoch 1 refused stamped writes until an operator set the value back.

**Cause.** PostgreSQL gives that role `UPDATE` on every sequence outside the system catalogs, whatever its privileges say, and no trigger fires.

**Fix.** The nodes compare the sequence with the fence's row every 2 s, and correct any other value unless `revoked_epoch` names the epoch. At first
-1 was taken for a revocation; a revocation now sets `revoked_epoch` first, so that sequence alone decides.

**What remains.** Writes fail until then, and lastingly if the role sets `revoked_epoch` too. The fence needs state that changes outside a transaction and
without a lock, in `accepted_epoch`, `confirmed_run`, `open_time` and `revoked_epoch`. Sequences are the only such state in SQL, so only a server module
could protect it. The same role can delete every row of the application.

**Test.** `TestChangedEpochSequenceIsCorrectedUnlessTheEpochIsRevoked`.
