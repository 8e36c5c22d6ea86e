# A roll-forward misses a role change of the last seconds

Open; found by a model that read the roll-forward. A login is revoked, the primary is restored from a backup before lagproof's next poll
of the roles, and the rolled-forward primary accepts that login.

**Why no complete fix is possible.** A role change fires no event trigger, and logical decoding omits shared catalogs, so lagproof can only
poll. Until the poll, the change exists only in the site's servers, which the restore overwrites. A shorter interval than 5 s narrows the
window and loads the primary more; none was tried.

**Test.** `restore/roll_forward_misses_last_role_change` in `test/knownbugs`, expected to fail.
