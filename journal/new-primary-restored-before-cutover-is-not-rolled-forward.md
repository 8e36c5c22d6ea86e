# A new primary restored to before its cutover was not rolled forward

Found by the tester of the operator's tools, a model.

**Symptom.** No copy accepted writes until an operator ran `promote` or restored a later backup.

**Cause.** The backup is a replica. No applier runs at the primary site, and the roll-forward handled only a primary.

**Fix.** A replica knows its exact position, so no fork must be found. The log leader applies the earlier epochs from the
former primary's stores or the replicas' retained logs, and then holds the fence as the primary of the current epoch.
The ordinary roll-forward applies the rest, advances the sequences and reopens it in a new generation.

The copy stays a replica, with the earlier remedies, unless the site's stores hold the whole epoch and the copy has no
failed DDL, missing index or stale materialized view.

**Not solved.** A backup from before a promotion, from another generation, or from before a repair of the former primary
is not rolled forward. The backup has no record of exported roles, so a later removal of access must be repeated by hand
before the fence opens.

**Test.** `TestNewPrimaryRestoredToBeforeItsCutoverIsRolledForward`.
