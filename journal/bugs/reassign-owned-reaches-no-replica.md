# REASSIGN OWNED reached no replica

**Found by** a model that wrote scripts for the limits in the manual.

**How it showed.** The replicas kept the old owner, which blocked a cutover and failed the new owner's DDL.

**Cause.** The statement fires no event trigger.

**Partial fix.** The marker of later DDL lists the roles that own or may use an object on the primary. If the replay lacks a privilege, it
runs again with the author as a member of the roles that do so only on the replica, except those that lead to a superuser or to
lagproof's role. The marker of a role that is no superuser reads `pg_shdepend` for that, and has no list above 200 entries.

**Failed attempt.** A replica with exactly the primary's statements adopted each owner that differed, and the grants of that object.
It was undone; see `restored-primary-strips-replica-privileges.md`.

**Open.** The difference blocks a cutover until the statement is repeated on each replica: `replay/reassign_owned_reaches_no_replica`.
A restore of the primary from an earlier backup, or a promotion, loses a reassignment that was not repeated.
A fix needs the statement at a log position.

**Test.** `TestDDLOfANewOwnerOrRenamedRoleIsReplayed` in `internal/schema`.
