# A column named like a view ended a session outside a select list

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** `INSERT INTO inspection (id, sample)` led to 57P01 at a cutover, because an unused view `sample` calls `setseed`.
- **Cause.** The scanner took a name after a comma for a relation, except in a select list.
- **Fix.** It does so only in a list after `FROM`, `USING` or `TRUNCATE`, which it follows for each level of parentheses.
- **Test.** `TestCommaPrecedesARelationOnlyInAListOfRelations` in `internal/gateway/sqlscan`.
