# A failover loses a direct client's asynchronous role change or `setval`

Open; found by a model that read the fence. A direct session with `synchronous_commit = local` gets `ALTER ROLE` and `setval`
acknowledged while the standby is down, and a failover undoes both.

**Why the fence cannot prevent it.** It raises the setting from triggers and event triggers. PostgreSQL fires neither for a shared object
or a sequence function, so no code of lagproof runs in that transaction. A default for the role or database yields to the session's `SET`.
A gateway waits for the standby itself, and a running log store [reports such a failover](direct-cancelled-commit-is-lost.md#what-changed-the-loss-is-reported).

**Test.** `restore/direct_asynchronous_role_change_is_lost` in `test/knownbugs`, expected to fail.
