# A renamed role lacked its privileges on the replicas

**Found by** a model that wrote scripts for the limits in the manual.

**How it showed.** After `ALTER ROLE ... RENAME`, the new name could read no table of a replica.

**Cause.** Role synchronization saw a dropped role and a new one, and the grants stayed with the first.

**Failed attempt.** A replica adopted the grants of each object that named a role which the primary no longer had. It was undone;
see `restored-primary-strips-replica-privileges.md`.

**Not chosen.** Renaming the role. It belongs to the server, where other databases and shards use it, the new name may exist already,
and an OID does not identify it after a restore.

**Open.** The difference blocks a cutover: `replay/renamed_role_lacks_privileges_on_replica`. DDL of the renamed role is replayed as in
`reassign-owned-reaches-no-replica.md`, but without its default privileges, and its `DROP OWNED` drops nothing on a replica.
