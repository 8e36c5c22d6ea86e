# A key column that overrides its type's collation stops apply

Found by the schema tester, a model. With `CREATE DOMAIN code AS text COLLATE "C"` and `id code COLLATE "en-x-icu" PRIMARY KEY`, one `UPDATE`
stopped apply for all tables with SQLSTATE 42P22. Repair failed in the same way. So did the key ranges of a copy with several chunks, and a `name`
column with another collation. A column with `COLLATE "default"` over such a domain was compared under the domain's collation, which its index cannot serve.

**Cause.** A value that is cast to the column's type has that type's collation, and the stored value has the column's. Both are implicit.

**Fix.** The catalog marks such a column, and `tablesql.FormatOperand` gives its values the implicit default collation, which yields to the column's.
Key lookups, range bounds and the evaluation of generated columns use it. The collation is not named, because that needs `USAGE` on its schema.
The SQL for other columns is unchanged.

**Failed attempt.** The subquery alone did not help a domain over `name`: the coercion of its array to `name[]` adds the collation "C".
The value now has the base type.

**Cost.** One subquery for each value of such a column.

**Tests.** `TestKeysAreComparedUnderTheCollationOfTheirColumn`, which also checks the index condition on PostgreSQL 15 to 18,
and `TestKeyColumnCanOverrideTheCollationOfItsDomain`.
