# A failover lost a direct client's asynchronous commit, and nothing reported it

Found by the tester of the known issues, a model.

**Symptom.** With the standby down, a direct client committed with `synchronous_commit = local`. The failover lost the
row, and `verify` matched.

**Cause.** The commit left no trace outside the lost server, so nothing can detect the loss afterwards. A gateway waits
for the standby itself, but a direct client has none.

**Fix.** While `synchronous_standby_names` is set, the fence raises `off` and `local` to `on` for each transaction that
writes without an epoch.

**Rejected.** Raising it only while no standby is connected would keep those sessions fast, but would leave the commits
of the standby's lag, and of the time until the check notices, to be lost in silence.

**Cost.** Such a session now commits like any other. A loop of 5,000 one-row commits on one connection took 16.4 to 20.9 s
instead of 0.36 to 0.49 s, in three runs each on a machine that was busy with other tests. It also waits while the standby
is down. Every other write without an epoch reads one more setting.

**Not solved.** A session still gets an asynchronous commit if it lowers the setting after its last write.
[A session with an epoch](direct-commit-with-epoch-is-lost.md) was at first exempt.

**Test.** `TestDirectWriteWaitsForTheSynchronousStandbyWhateverItsSetting`.
