# REASSIGN OWNED reached no replica

**Found by** a model that wrote scripts for the limits in the manual.

**How it showed.** The replicas kept the old owner, which blocked a cutover and failed the new owner's DDL.

**Cause.** The statement fires no event trigger.

**Fix.** When the comparison finds a difference, a replica that has exactly the primary's statements and no failed one asks for the
primary's owners and privileges. Equal names then denote equal objects. It adopts each owner, and the grants of those objects.

DDL can precede that. Its marker lists the roles that own or may use an object on the primary. If the replay lacks a privilege, it
runs again with the author as a member of the roles that do so only on the replica, except those that lead to a superuser or to
lagproof's role.

**Not chosen.** A marker from the primary's agent, which needs a stored copy of all owners and is late just the same.

**Cost and limits.** The change is not at a log position, and waits for a moment without DDL in transit. The marker of a role that is no
superuser reads `pg_shdepend`, and has no list above 200 entries. DDL in that interval then fails on a replica, as it does if the old
owner was a superuser.

**Test.** `TestReplicaFollowsReassignedOwnersAndRenamedRoles` in `internal/schema`.
