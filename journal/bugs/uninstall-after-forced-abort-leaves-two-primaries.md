# Uninstall after a forced abort left two primaries

Found by the core tester, a model. The coordinator had committed an attempt that the operator had aborted with `force_decision`.
`uninstall`, which the manual advised, unfenced the stale target while the source was open.

**Cause.** The same as in
[uninstall-unfences-old-primary-after-directory-restore.md](uninstall-unfences-old-primary-after-directory-restore.md): the
primary was taken from the topology alone.

**Fix.** The same test of each fence refuses this too. The manual now advises the emergency SQL.

**Cost.** None beyond that entry's.

**Test.** `TestUninstallRefusesAFenceThatContradictsTheTopology` in `internal/schema`.
