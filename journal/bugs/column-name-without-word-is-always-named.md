# A column named "#" counted as named by every statement

**Found by** a model that read the code.

**How it showed.** The summary that a rewrite sends of the columns that it keeps omitted a column named `"#"` or `"default"`, so a replica did not compare it.

**Cause.** `list_names` returns no word for such a name, and every array contains the empty one. For the same reason, dropping that column did not
seem to concern a deferred index on it.

**Fix.** The statement must also contain the name's text, and `list_names` also returns whole quoted identifiers.

**Test.** `TestColumnWhoseNameHasNoWordIsNamedOnlyByAStatementThatHasIt` in `internal/schema`, which failed without the fix. It calls the SQL functions;
no loss was shown on a cluster.
