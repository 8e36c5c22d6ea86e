# What a cutover needs to know about the target's storage

**Problem.** A byte changed in the target's heap while its server was down, and the cutover committed on a scrub from before the
restart. A damaged unique index was never read. Damage on a standby showed only after a failover. The continuous scrub read at
2 MiB/s, so damage in an idle 300 MB table took 207 s to report.

## Restarts

The server's identity is its system identifier and timeline, plus its start time. When the identity
changes, the agent stores its own clock's time, and only a read that began later counts.

| Option | Result |
|---|---|
| Compare the pass's start with `pg_postmaster_start_time()` | Two clocks. Used only once, as uptime, when nothing is stored yet. |
| Void the passes in the digest index, as after a failover | Needs all scans closed, and makes a restart of any copy block every cutover. |
| Poll the start time | Leaves a period in which the old evidence counts. |
| Hold an idle connection (chosen) | It breaks before the server can be back, and costs no query. |

Servers with data checksums were exempt at first, on the argument that a checksum reveals the damage. It does, but to the first
client after the cutover: seed 4 of the chaos family `integrity` got "invalid page in block" twice on the new primary. The exemption
is gone, at the cost of one pass after each restart.

## Indexes

| Option | Result |
|---|---|
| `CREATE EXTENSION amcheck` | The schema comparison and `pg_dump` see it, and it collides with the application's own. |
| The same in a transaction that rolls back | Holds a transaction ID for the whole check, which slot creation and the fence wait for. |
| A temporary C function bound to amcheck's library | Used at first. Leaves nothing, but a standby cannot create it. |
| The same function in schema `lagproof` (chosen) | Needs a superuser; an installed extension is used if the role may. |
| Probe the index in SQL for each distinct key | Not built. The planner cannot be forced to one of two overlapping indexes, NULL keys escape, and GIN, GiST and BRIN have no general equality. |
| Rebuild what cannot be checked (chosen, replicas only) | Right for every access method. Costs a build after a restart, every two thirds of `scrub.max_age`, and on the old primary after a cutover. |

A build counts as evidence. No hook in the initial copy, DDL replay or repair is needed for that: an index file that the last
listing lacked was built after that listing, so the listing's time is its evidence. Our first version let an index that
was not listed yet count as new. The end-to-end test restarted the server within the 5 s between two listings, and the cutover was
ready with two damaged indexes. The listing itself must now be newer than the server's start.

amcheck reports a changed heap value as a missing index entry, and a rebuild would then index the damaged value. The check therefore
waits for the table's pass, and leaves a table with damaged rows to repair.

## Standbys

Two servers cannot share a snapshot, and a standby cannot emit the barrier that merges a read with the digest index. But both store
a row version at the same `ctid`, so they are compared directly, as hashes computed on the servers. Equal first reads end the matter.
Otherwise the reads alternate (leader, standby, leader, standby), each after the other server has caught up. A version is visible
for one interval of the WAL, so one that both reads of a server see must be in the other server's read between them.

Waiting for replay is not enough. A commit is visible on the standby while the leader still waits for an acknowledgement, so the
standby can be ahead. A standby's snapshot lists no running transactions, so the leader's running ones are looked up there with
`pg_xact_status`. A difference is attributed to the standby only after a new pass has found the leader intact.

A standby's B-trees are checked with amcheck after its rows have compared equal. The check holds one snapshot, and a standby without
`hot_standby_feedback` stops its replay for such a query for up to 30 s, which would lengthen a failover. The check is therefore cancelled
within 100 ms of a wait of the startup process. Comparing index files instead would read pages that the buffers have since replaced.

## Rate

Reading without pause at the paced rate would keep a core busy on every idle copy. The next round now starts after four times the
duration of the last, and no sooner than `scrub.interval`. Copies of up to 16 MiB keep the fixed 2 MiB/s, because the governor
samples `pg_stat_activity` every 15 ms for 10 s after any read.

With data checksums, where a restart then forced no pass, damage to the last row of the 300 MB table was reported after 63 s, most of it
`scrub.interval`. Without them the pass after the restart reported it after 2 s. Each is one run on a busy machine.

## Found on the way

The standby scrub failed an existing test. After the repair of a zeroed page on the primary, its standby still had that page and had
replayed the reinserted rows, so it held 185 rows twice. The report was right, and it also failed seeds 1 to 3 of the
chaos family `integrity`, which wait for a clean scrub after each repair.

| Option | Result |
|---|---|
| Log an image of the zeroed page | No SQL function does that. An insert into the page would, but only the free space map chooses the page. |
| Rewrite before or after the first batch of each repair | Locks the table also for a changed byte, and the new file's digest index forgets which rows are still damaged. |
| Compare the standby once the leader has no damaged row left, and rewrite if it differs (chosen) | Derived from the leader's correction count, so it survives a restart. The standby has the duplicates until then. |

A cutover waits for that comparison. If the table is too large to lock, the standby's damage blocks the cutover by name.

## Details omitted from the manual

### Indexes

| Index | On a replica | On the primary |
|---|---|---|
| A B-tree, if amcheck is usable | Checked against every row of its table, each third of `scrub.max_age`. | The same. |
| A damaged B-tree | Rebuilt. If that fails, it blocks a cutover to the site and cannot be accepted. | Named in `status`. Run `REINDEX INDEX CONCURRENTLY`. |
| Any other, such as GIN, GiST or hash | Rebuilt if its last build precedes the period above, or is two thirds of `scrub.max_age` old. | Left alone. It is rebuilt once the site is a replica, before a rollback. |

A rebuild is concurrent, and needs disk space for a second copy of one index. The index of an exclusion constraint cannot be
rebuilt concurrently, so it is rebuilt only if its table is within `repair.max_rewrite_size`. To skip a rebuild, or to cut over with an
index that can be neither checked nor rebuilt, run `lagproof accept index:SCHEMA.NAME`. A check or a concurrent rebuild ends as soon
as DDL waits for its lock or a cutover attempt begins, and is repeated later.

A superuser needs only amcheck's library on the server: lagproof binds it to a function in its own schema. Without a
superuser, run the following on every database before `start`. Otherwise B-trees are rebuilt like the other indexes.

```sql
CREATE EXTENSION amcheck;
GRANT EXECUTE ON FUNCTION bt_index_check(regclass, boolean) TO migrator;
```

### Standbys

The scrub also reads each physical standby that the copy's connection string lists, and compares its rows page by page with the
server that it follows. A difference counts only if it persists across reads that alternate in WAL order, so lag is never damage.

Damage on a standby is no mismatch, but it blocks a cutover to that site unless you run `lagproof accept standby:HOST:PORT`.
`scrub` exits with status 1, `status` shows a warning, and
`LagproofIndexOrStandbyDamaged` fires. Do not fail over to that standby. Create it again with `pg_basebackup`, or run `VACUUM FULL`
for the table on the server that it follows, which locks the table while it runs. `scrub` also names a standby that it could not read.

After the repair of a lost page, a standby still has that page and receives its rows a second time. The scrub therefore compares
each repaired table at once, and rewrites it if the standby differs. A table above `repair.max_rewrite_size` is reported instead.

## A rollback and the old primary's indexes

Only replicas check their indexes, so a rollback waited for the former primary's: 2 minutes at 13 GB, and about a day at the design point.
Checking them before the cutover would hold long snapshots on the primary. A rollback now accepts an unchecked index if the same run of the
server was the primary within `scrub.max_age`, because the application was using it until then. Damage that the check has found still blocks.
