# A new primary restored to before its cutover is not rolled forward

Found by the tester of the operator's tools, a model.

**Symptom.** No copy accepted writes until an operator ran `promote` or restored a later backup.

**Cause.** The backup is a replica. No applier runs at the primary site, and the roll-forward handled only a primary.

**Failed attempt.** A replica knows its exact position, so the log leader applied the earlier epochs from the former
primary's stores or the replicas' retained logs, and held the fence as the primary of the current epoch. The ordinary
roll-forward applied the rest and reopened it. The copy thus opened without the proof that a cutover needs. It
[served damage that had been repaired](restored-target-reopens-with-repaired-damage.md),
[repeated sequence values](restored-target-repeats-sequence-values.md) and
[accepted an expired login](restored-target-accepts-expired-login.md). Tests of the backup's own tables cannot exclude
silent damage. Staying closed loses nothing, so the attempt was undone.

**What a fix needs.** After that replay, and while the fence is still held:

- a match with a replica at the end of the log, from digests of the restored rows and not from the backup's digest index,
  and a repair from that replica where they differ;
- the cutover's other preconditions: equal schemas, and no failed DDL, missing index or stale materialized view;
- the value of each sequence at the cutover or later, because a replica has only the start value;
- the later roles and settings, although a replica's backup has no record of exported roles to merge from.

**Test.** `restore/new_primary_restored_before_cutover_is_not_rolled_forward` in `test/knownbugs`, expected to fail.
