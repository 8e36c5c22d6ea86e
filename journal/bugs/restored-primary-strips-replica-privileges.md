# A restored primary took the owners and grants from its replicas

**Found by** the tester of the changes to replay, a model.

**How it showed.** After the primary was restored with `--no-owner --no-privileges`, or from a snapshot before a `REASSIGN OWNED`, the
replicas gave up their owners and grants. `status` was silent, and a cutover passed.

**Cause.** A replica took every other owner at an equal DDL history for a `REASSIGN OWNED`. The same unreleased adoption had four more
faults: it omitted schema `public`, so a cutover left the new owner without it; it lost the grantor of a grant, so a later `REVOKE` did
nothing; it failed on an aggregate without arguments; and it missed DDL that directly followed the rename of a role.

**Fix.** The adoption is removed. A replica keeps its owners and grants, and the difference blocks a cutover.

**Not chosen.** Suspending the adoption after a restore. Two catalogs do not show which is newer, and the promotion of a replica that
had yet to adopt would undo the change on the others in the same way.

**Cost.** `reassign-owned-reaches-no-replica.md` and `renamed-role-lacks-privileges-on-replica.md` are open again.

**Test.** `TestReplicaKeepsOwnersAndGrantsThatThePrimaryLostOutsideTheLog` in `internal/schema`.
