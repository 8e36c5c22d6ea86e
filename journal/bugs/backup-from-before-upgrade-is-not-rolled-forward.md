# A backup from before the upgrade was not rolled forward

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** A promoted base backup of fe3df62 stayed fenced because it had supposedly admitted writes. It had none.

**Cause.** The only proof that nothing was written was `lagproof.confirmed_run`, which such a backup lacks, or gets from
the upgrade after the restore.

**Fix.** If `logged_lsn` was never set, the table statistics are the proof, as in fe3df62. They once [missed a
write](roll-forward-overwrites-later-write.md) of a session that stayed in a transaction, so the store now also waits
until it has seen every session idle.

**Cost.** Such a roll-forward begins 12 s later, and waits for open transactions.

**Not solved.** Such a backup has the fence of its release, so it accepts writes [until its
upgrade](upgrade-confirms-restored-primary.md). It then stays fenced.

**Test.** `TestBackupOfAnEarlierReleaseIsRolledForwardUnlessItHasCountedAWrite`.
