# A failover undoes a direct client's asynchronous `COMMIT PREPARED`

Open; found by the tester of the restore fixes, a model. A direct session with `synchronous_commit = local` gets `COMMIT PREPARED`
acknowledged while the standby is down. After the failover the transaction is prepared again; its changes are intact.

**Why the fence cannot prevent it.** That statement fires no trigger and no event trigger, and uses the setting of the session that
runs it. Deferred triggers have fired at `PREPARE TRANSACTION`. Raising the setting for the whole session at a write would miss a
transaction manager that commits on another connection, and the session could lower it again.
[Logging the commit without the standby](direct-cancelled-commit-is-lost.md#logging-the-commit-without-the-standby) is unsafe.

**What changed.** A running log store [reports such a failover](direct-cancelled-commit-is-lost.md#what-changed-the-loss-is-reported).

**Test.** `restore/direct_commit_prepared_is_lost` in `test/knownbugs`, expected to fail.
