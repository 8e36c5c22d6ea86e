# PostgreSQL 13 and 14

**Problem.** The databases that need a migration are rarely current, and `check` refused everything before 15. A comparison of the
catalogs of 13, 14 and 15 with lagproof's source found about 30 names that the older versions lack, in about 50 statements.

| Option | Verdict |
|---|---|
| Substitutes in schema `lagproof` | `check` runs before anything is installed, and a function cannot supply a catalog column. |
| Substitutes in `pg_catalog` or `pg_temp` | The first survives `pg_upgrade` and changes the source; the second does not exist on a standby. |
| Rewriting every message on the connection | It would also see the application's DDL and pg_dump's script. |
| A version test in each statement | A missing name fails at parse time, whatever `CASE` surrounds it. |
| **One table of rewrites, applied where a call asks for it** | Chosen: `internal/pg/dialect`. It does nothing from 15 on. |

Installed functions are rewritten once. Their digest depends on the dialect, so a copy gets the native ones after `pg_upgrade`.
On 13 a SQL-standard function body becomes a string, which is parsed under the caller's `search_path`; each such body qualifies its names.

**Wrong guesses.** The comparison of names missed three faults, which the fault checker found on a cluster of version 13:

- Before 15 a generated column holds its expression's dependencies itself, so its table never got a verdict.
- `pg_stats_ext.inherited` is new in 15, but another view had that column name already.
- The load hid its tables behind a row filter, which is syntax and has no name.

A fourth appeared only with a restricted target: schema `public` belongs to the bootstrap superuser, so `check` demanded membership in it.

**Ranges of pages on 13.** It has no TID range scan, so each chunk would read the whole table. A list of all 291 possible `ctid`s of
each page makes the cost linear. Server processor time to copy 27,000 cached pages in chunks of 1,000, three runs on a busy machine:

| Rows | 13, list | 14, range |
|---|---|---|
| 210 bytes | 3.9 to 5.2 s | 0.48 to 0.66 s |
| 1,830 bytes | 4.6 to 5.0 s | 0.25 to 0.46 s |

A shorter list, from a table's smallest possible row, was not tried: the copy and the scrub share the list, so a wrong bound would hide
the same rows from both.
