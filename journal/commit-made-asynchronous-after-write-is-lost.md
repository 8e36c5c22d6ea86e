# A failover loses a commit that was made asynchronous after its last write

Open; found in the review of [the narrowed promises](narrowed-promises.md) by a model. A direct client runs
`SET LOCAL synchronous_commit = local` between its last write and its commit, and a failover loses the row.

**Cause.** The fence raises the setting at each write, and none of its code runs later.

**Considered and measured.** Only a deferred trigger runs later. The fence has one, for sessions that it cannot terminate, and it could
raise the setting again. The fence cannot know which transaction will lower it, so every write transaction would need that trigger
while a standby is configured. Forced on, it made 20,000 one-row transactions take 1.92, 1.92 and 2.09 s instead of 0.80, 1.01 and
0.92 s on a busy machine. It would also bring that trigger's two known refusals (`cutover/commit_check_refuses_view_refresh` and
`cutover/commit_check_refuses_read_only_constraints`) to every installation with a standby. It was not adopted.

**What changed.** A running log store [reports such a failover](direct-cancelled-commit-is-lost.md#what-changed-the-loss-is-reported).

**Test.** `restore/commit_made_asynchronous_after_write_is_lost` in `test/knownbugs`, expected to fail. Its log stores are down.
