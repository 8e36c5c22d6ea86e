# Row-level security on an extension's table was lost

Found by the schema tester, a model. The application had enabled row-level security and added a check to `part_config` of
pg_partman. After the cutover both were gone.

**Cause.** `pg_dump` omits whatever belongs to an extension's table, and so did the comparison.

**Fix.** For each table of an extension, the comparison has the row-security flags, constraints, unique indexes, triggers,
policies, rules, defaults and `NOT NULL`. The catalog does not say which of them the extension's script created, so all are
compared, and a difference can be accepted. Owners and grants are still not compared, because they depend on who created the
extension.

**Cost.** Two versions of an extension, or two servers that print an expression differently, can need one more acceptance.

**Test.** `TestAdditionsToTheTableOfAnExtensionAreNamed` in `internal/schema`, from version 15 to 18. Without the fix the first
statement gives no condition.
