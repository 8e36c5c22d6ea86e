# Uninstall called an open primary fenced

Found by the cutover tester, a model. After `promote`, `uninstall` said that the lost site "stays fenced". When the site returned
its fence was open, and a second `uninstall` said the same while it acknowledged writes.

**Cause.** The message came from the topology, which does not tell a lost site from a retired one. Nothing applies a decision to a
fence once the migration has stopped.

**Fix.** `uninstall` refuses while a lost site has not rejoined, unless `--allow-unverified` is given. Of an unreachable site it
says only that it was not changed. An agent that is to keep its fence first applies the coordinator's decisions to it, and reports
success only then.

**Cost.** After a site loss, `uninstall` needs `region remove` or the flag.

**Test.** `TestUninstallDoesNotCallALostPrimaryFenced` in `test/e2e`. Without the fix the first `uninstall` exits with 0.
