# A base backup from before the upgrade was rolled forward only after a promotion

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** A base backup of fe3df62 that was started without `standby.signal` stayed fenced, because its fence had supposedly
  admitted writes. No client had connected. The only remedy shown gave up acknowledged writes.
- **Cause.** [The proof from statistics](backup-from-before-upgrade-is-not-rolled-forward.md) was used only after a change of
  timeline. Otherwise the missing record of a confirmation counted as a write.
- **Fix.** The recovery of a base backup discards the statistics as a standby's does, so in the backup's first run they count every
  write since the restore, and are the proof too. A later run may have replayed writes of the first without counting them. It stays
  fenced with that reason, and the message says how to restore the backup again.
- **Cost.** As after a promotion: 12 s, and a wait for open transactions.
- **Test.** `TestBaseBackupOfAnEarlierReleaseIsRolledForwardOnlyInItsFirstRun` in `internal/changelog`.
