# A renamed role lacked its privileges on the replicas

**Found by** a model that wrote scripts for the limits in the manual.

**How it showed.** After `ALTER ROLE ... RENAME`, the new name could read no table of a replica.

**Cause.** Role synchronization saw a dropped role and a new one, and the grants stayed with the first.

**Fix.** As in `reassign-owned-reaches-no-replica.md`. A replica also adopts the grants, default privileges and policy roles of each
object that names a role which the primary no longer has, or for which the primary names a role that has no privilege on the replica.

**Not chosen.** Renaming the role. It belongs to the server, where other databases and shards use it, the new name may exist already,
and an OID does not identify it after a restore. Adopting every grant would revoke one that an operator gave on a replica.

**Cost and limits.** User mappings, and an exchange of names between two roles that both have privileges, still block a cutover.

**Test.** `TestReplicaFollowsReassignedOwnersAndRenamedRoles` in `internal/schema`.
