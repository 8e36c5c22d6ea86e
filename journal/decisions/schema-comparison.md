# Comparing expressions before a cutover

## Problem

The comparison covered names only, so a target with another default, check, policy or view could become the primary.
The printed text cannot be compared directly. It differs between versions, and also after a restore on the same version:
`status IN ('a', 'b')` on a `varchar` prints as a cast of an array, and after `pg_dump` as an array of casts.

## Options

| Option | Assessment |
|---|---|
| Strip parentheses, casts and qualifiers | Hides real differences, such as `a AND (b OR c)`. Not built. |
| Compare the stored node trees | They hold local OIDs and change with each version. Not built. |
| Restore the primary's dump into a scratch database | Needs `CREATEDB` and minutes. Not built. |
| **Let the target parse and print both texts** | Chosen. Every expression becomes a query on its table, and a temporary view in a subtransaction that is rolled back. Equal texts skip this. |

## What failed

- A column named `system_user` parsed as a keyword on 18. Definitions are printed with `quote_all_identifiers`.
- From 17 on, a partition inherits its parent's identity, which blocked a correct cutover. It is ignored for partitions.
- With 2,500 tables, 1,000 of them with such an `IN` check, `cutover` took 10 s on a busy machine, a third of the timeout of its checks.
  Equal pairs are now remembered, so a second attempt continues.

Pagila 2.1.0 and copies of most `information_schema` views, both restored and replayed from 15 to 18, gave no false blocker.

## The same answer from `status`

Only `cutover` ran the comparison, so `status` printed READY for a target that lacked an index. Now one function serves both.

| Option | Assessment |
|---|---|
| Compare during each `status` call | 1.2 to 1.6 s with 2,000 tables, and the dashboard asks every second. Not built. |
| Compare every 5 s | The inventory takes 0.4 to 0.5 s on the primary for each replica, and crosses the link each time. Not built. |
| Compare after a captured statement | Misses the uncaptured DDL that the comparison exists for. Not built. |
| **Compare when a hash of either catalog's row versions changes** | Chosen. It takes 80 to 95 ms; selecting the application's relations instead of excluding the others took 90 to 150. `TRUNCATE` and temporary tables do not change it. `cutover` ignores it, so an omission from the hash can delay only `status`. |

The periodic inventory has a lock timeout, because `pg_get_viewdef` keeps its locks and could deadlock with the application's
DDL. A first version also synchronized the roles whenever the replica's had changed. That would have undone an operator's
`NOLOGIN` on the old source within seconds, so only a missing role or membership triggers it.

A cutover then timed out in the test of unusual schemas. Its inventory took 8 to 9 s, and each check waited for a periodic one and
discarded its result. All of that time was `pg_get_expr` for the 1,599 defaults of one table, because it resolves every column's
name for each call. Without the table's OID those calls take 5 ms instead of 9.6 s, and a failed check now keeps the cached inventories.

The expensive first comparison now happens when the copy ends: the checks of a cutover fell from 7 to 10 s to 1.2 to 1.6 s,
on schemas of similar size but not the same.

## Noticing a change of state

Between refreshes the service reads `lagproof.position` every 100 ms, at 0.18 ms for each round trip in a loop on a busy host. We considered a wake-up from the
replica service instead, and did not build it. On the primary that service closes its connection and waits for the topology, which a failover within the site does
not change. The schema service would then find its connection dead up to 5 s later, and show that error as a warning on a recovered cluster. Covering the case needs
a blocking read on the idle connection, besides a watch of the replica service and one of the topology: three sources in place of one query.

## Materialized views

A cutover did nothing with them, and three paths left a wrong one: a `REFRESH` replayed on a half-copied table whose final
refresh then failed, one replayed on diverged rows that were repaired later, and one replayed before a resync. Comparing
contents cannot work, because the primary's view is legitimately older. Each of these paths now marks the view, the agent
refreshes it, and the mark blocks cutover.

## Later faults

- The rule that a comparison had just created was found by `ORDER BY age(xmin)`. After 2^31 transactions a frozen row looks newer,
  so both sides printed the same unrelated rule. It is now found by its name and table. The other uses of transaction IDs only hash
  them, or compare recent ones modulo 2^32.
- A table's digest printed names with the server's own quoting, so `system_user` differed between 15 and 18. `quote_all_identifiers`
  would have changed every digest, and made a rolling upgrade a mismatch. Only the quotes of the 13 later keywords are removed, outside
  literals. A test derives that list from both servers.
- `attmissingval` legitimately differs between copies, because a copied table stores the value in each row. It cannot be compared, so it is part
  of the local fingerprint, whose change makes the copy read the table again.
- The extreme intervals were already a mismatch, because digests are of text. Three targets of version 18 outvote the source, so `check` names them first.
- Operators, casts, extension versions and the like are in a second list. An agent of the earlier release ignores it, and its differences can
  be accepted, because a target may be unable to have the source's extension version.

## Details omitted from the manual

### The comparison before a cutover

The target must have each of the primary's objects below, and no additional one that affects writes.

| Object | Compared |
|---|---|
| Schema, extension | Name; a schema's grants and, except for `public`, its owner |
| Default privileges | Grants |
| Event trigger | Event, tags, function, whether it is enabled |
| Table, view, materialized view, sequence | Kind, owner, grants, row-level security, a view's query and options, a sequence's bounds and increment |
| Column | Default, generation expression, `NOT NULL`, identity, collation, grants |
| Index, constraint, trigger, rule, policy | Definition, with its expressions |
| Domain, enum, composite or range type | Owner, grants; base type, default, constraints, labels |
| Function | Body, defaults, result, volatility, settings, owner, grants |

The target parses and prints both versions of an expression in a transaction that it rolls back, so the server version
makes no difference. A difference in the objects below blocks a cutover too, but you can accept it by its name, such as
`schema:extension_citext`.

| Object | Compared |
|---|---|
| Extension | Version, schema, the bodies of its functions |
| Partitioned or foreign table, composite type, inheritance child | Columns in order; partition key, parents and bound; a pending `DETACH CONCURRENTLY` |
| Invalid unique index that refuses duplicates | Existence |
| Operator, operator family, cast, aggregate, range type, collation, conversion | Definition |
| Text search configuration or dictionary | Parser, mappings, template, options |
| Foreign data wrapper, server, user mapping, foreign table | Options, as far as lagproof's role can read them |

A view, sequence, function, type or default privilege that only the target has can be accepted in the same way.
Comments, storage parameters and the owners and grants of an extension's objects are not compared.

Each replica's agent checks every 5 seconds whether its catalog or the primary's has changed, and then compares them again.
`status` names a differing site as no target: its differences are blockers if no target is left, and otherwise warnings.
With 2,000 tables on a local four-site cluster, on a busy machine, the first comparison ended 10 s after the first match (one run).
`status` then took 0.1 s, `cutover --dry-run` 1.2 to 1.6 s, and a dropped index appeared after 3.8 to 5.7 s (three runs).
