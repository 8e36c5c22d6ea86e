# A prepared literal ignores an invalidation

Open.

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** After `SET TimeZone` and `ANALYZE`, a direct connection converts a prepared literal in the new zone. After a
  move, the gateway has it in the first zone.
- **Cause.** PostgreSQL sends invalidations only to live plans, and no query shows them. In transaction mode the plan is gone.
  Autovacuum can cause one at any time, so a direct connection's value depends on timing too.

## Options that were rejected by argument

- **Always the current settings.** That was [wrong after every change of zone](cutover-changes-prepared-date-literal.md).
- **An error whenever the settings differ.** The gateway does not know a literal's type, so `day < '9999-12-31'` would fail
  in every application that sets a zone for each user. Only `debug_print_parse` shows the converted value, and it writes
  each parse tree to the server's log.
- **Comparing the tables' rows in `pg_class`.** That misses the tables behind views, and functions, types and schemas, each
  of which also invalidates plans. The rows also differ between copies.
