# A former key excuses damage in another row

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap updated a row and then converted the key with `USING id + 100`. Damage in the row that received the
updated row's former key reached the replicas.

**Cause.** A regression of [the fix for wider keys](key-widening-in-gap-stops-resync.md), which took the keys in a former file
for current ones.

**Fix.** A replica records each table whose key column a statement has converted with `USING`. The updated keys in the WAL then
explain none of its rows.

**Cost.** An update before such a conversion needs an operator, also if `USING` is a plain cast.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "former key of another row".
