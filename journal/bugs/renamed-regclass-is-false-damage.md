# A rename made `regclass` values look damaged

Found by the tester of the recorded limits, a model. After a table was renamed, the scrub of every copy reported the rows of a large
table that named it as damaged.

**Cause.** A digest covers the text of a value, which changed without a row event. Only a table below 8 MB was indexed again when
the names changed, because that hash also changes with each new object.

**Fix.** The fingerprint of a larger table counts the captured statements that rename or move an object, so the table is indexed again
after one.

**Cost.** Such a table is `pending` for one scrub after any rename, also of an object that it does not name, which
[a later fix](unrelated-rename-rehashes-large-table.md) narrowed. Without event triggers there is no history, and the scrub still reports damage.

**Test.** `TestRenameOfAnObjectThatALargeTableNamesIsNoDamage` in `test/e2e`.
