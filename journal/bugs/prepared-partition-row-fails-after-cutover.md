# A statement that returns a partition's row failed after a cutover

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** In transaction mode, such a named statement failed with 0A000 after a cutover, although no DDL had run.
- **Cause.** The gateway's list of types omits the row types of partitions, so it took the type for a dropped one.
- **Fix.** A result type that the source's list lacks is learned again from the target.
- **Cost.** That also holds for a type that was dropped since the statement's last use before the cutover. A change of its column to
  another user-defined type then goes unreported, as in a session that has never read `pg_type`.
- **Test.** `TestRestoredStatementHasTheResultCheckOfADirectConnection` in `internal/gateway`.

The tester of this fix, a model, showed its cost with a replaced composite type: `clients/dropped_result_type_is_decoded_after_cutover`.
The code before both changes had that fault too. No fix was tried; `Types` would have to keep the IDs of partitions' row types.
