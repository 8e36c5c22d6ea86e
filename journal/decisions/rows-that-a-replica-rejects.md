# Rows that the primary accepts and a replica rejects

The applier assumed that repeating the primary's changes in log order cannot violate a constraint. An audit with unusual
schemas showed that this is false. Verification reported each case or the copy stopped, but none could reach a cutover.

| Schema | Symptom | Decision |
|---|---|---|
| `CHECK (shipped_at::date = business_day)`, written in Asia/Tokyo | Replicas, whose sessions use UTC, quarantined the row. Checks on the clock, on a setting and on other tables fail likewise. | Write the row without the checks; see below. |
| Hash partitions on an enum | 5 of 6 rows were rejected, because the hash is that of the label's OID. | Refuse the table. Routing rows through the root would make the leaves differ, and verification compares leaves. |
| `xml` with a blank line after the declaration | A mismatch: the output function drops one newline on each trip. | Add one newline on input. A value with a single leading newline still loses it, as the log does not show it. |
| An indexed text of 10,736 bytes | pglz makes it 2,598 bytes and LZ4 3,048; a B-tree entry holds 2,704. | Load with LZ4 only if no index covers a compressible column. |
| A key with `hstore`, a domain over an enum, or `WITHOUT OVERLAPS` | No operator `<=` or `=` exists for the first two. The third, found by reading, cannot be an `ON CONFLICT` target. | Treat the table as having no key. Operator names and base types in every statement were too much code for such rare keys. |
| A primary key beside another replica identity | A loaded row that was ahead of the log lost a unique conflict, and the copy still claimed an exact position. | End such a copy with a resync. |

Keys of 37 other types, with moves and TOAST values, matched without a change.

## Bypassing a check constraint

| Option | Verdict |
|---|---|
| Apply in the database's time zone | Each client can have its own, and it does nothing for the clock or other tables. |
| Drop the constraint and add it `NOT VALID` in the batch | Takes `ACCESS EXCLUSIVE` on a table that is being read, and is refused on a partition. |
| Keep such constraints off the replicas until cutover | Lengthens the pause, and DDL that names one would fail. |
| Set `pg_class.relchecks` to 0 and back within the transaction | Chosen. It locks no table and runs only after a failure. It needs a superuser. |

A table whose checks are all immutable is not bypassed: a failure there means divergence or damage.

## Details omitted from the manual

### Diverged rows

A diverged row does not stop the applier. It logs a warning and increments a [metric](../../docs/metrics.md); the verifier
names the row and [repair](../../docs/repair.md) corrects it.

| Finding | Action | Reason in `lagproof.quarantine` |
|---|---|---|
| An update or delete finds no row | Skips the change. | |
| An insert finds its key | Replaces the stored row. | `duplicate_key` |
| Another row conflicts in a unique or exclusion index | Removes that row. | `unique_conflict` |
| The copy rejects the new row or one of its values | Skips the change and saves its row. | `rejected` |

A missing table or column does stop it, before the transaction concerned. `status` names the object, and the applier
continues once the schema has been corrected.

### Limits

- A transaction with `TRUNCATE` costs a replica more than the primary, because it also rewrites `lagproof.position`. Dozens a second
  can build a backlog on a slow disk.
- A table without a key is loaded by one connection in one snapshot, and from its start after an interruption. The
  log accumulates meanwhile. Each batch that updates or deletes in it scans it, unless one of its first three
  integer, `uuid`, `text` or `varchar` columns has an index. Give a large table a key before the migration.
- A parallel load leaves the key index up to twice as large as a new one. `REINDEX CONCURRENTLY` compacts it.
- LZ4 can compress a value less than pglz. If an index that is created later holds compressed values near
  the limit of an entry, 2,704 bytes, it can fail on a replica only, which blocks cutover. Run `ALTER COLUMN c SET COMPRESSION pglz`
  and `UPDATE t SET c = c || ''` for those rows on the primary, and then `SELECT lagproof.retry_failed_ddl()` on each replica.
- The copy cannot end while the key of one row with a TOAST value changes several times a second without pause.
- A table whose constraints, indexes or domains call [user code](../../docs/schema-support.md#functions-in-constraints-indexes-and-domains)
  is written as its owner, with `INSERT` instead of `COPY`. A table with an `xml` column is also written with `INSERT`.
- `xml` travels in its output form, as in `pg_dump`, which omits a default XML declaration and the first leading newline. A cast to
  `text` shows the difference, so each such column blocks cutover until you run `lagproof accept xml:SCHEMA.TABLE.COLUMN`. In an array, domain or composite, a value with a further leading newline is a mismatch.
- Only a superuser can bypass a check constraint, and only that of a table. Under another role, or for a domain, a row
  that fails one on the replica is `rejected`, and an initial row that fails a domain's stops the copy. Replicas evaluate constraints in UTC.
