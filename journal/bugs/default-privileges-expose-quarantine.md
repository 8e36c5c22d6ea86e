# A default privilege exposed the quarantine

Found by the tester who reviewed the latest changes, a model. With `ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC`, a
role without any grant read a quarantined row and the password of a captured `CREATE USER MAPPING`.

**Cause.** The installation undid default privileges but spared PUBLIC's `SELECT` on every relation, to keep it on `position` and
`fence`. It ignored defaults on schemas and functions, which gave `CREATE` in schema `lagproof` and the right to call
`emit_marker`.

**Fix.** PUBLIC keeps `SELECT` on those two relations alone. A privilege on the schema or a function is revoked if the owner's
default privileges grant it. Both also run in an upgrade.

Revoking everything in an upgrade would remove what an operator has granted to an auditor, so grants to a named role on existing
relations stay. A grant on a function that came from a default which has since been removed stays too; nothing tells it from the
operator's.

**Cost.** An operator's own grant to PUBLIC on these relations is revoked.

**Test.** `TestDefaultPrivilegesGiveNoAccessToSchemaLagproof` in `internal/schema`. Without the fix the role has `CREATE`, every
function and every table.
