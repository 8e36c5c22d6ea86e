# Upgrading a running migration

## Problem

084bbd8 could not be upgraded. Its functions were installed once and never replaced, a node with another row digest
reported every row as different, messages had no version, and CBOR records were keyed by Go field names.

## Where the schema is upgraded

| Option | Result |
|---|---|
| In `start` only | Replicas are never reached, and new agents run against old functions until the operator acts. |
| Once when the agent starts, before its services | With the database down no service reports anything, and a failover to an asynchronous standby can lose the upgrade. |
| On every new connection of an agent (chosen) | Two catalog queries for each connection. No service can see an old schema, whatever happened to the server. |

The tables of 084bbd8 moved out of the function files into migration 0001, which is idempotent, so an old installation
simply runs it. Migrations run before the functions, because a function can return a new table's row type, and because
a changed signature needs its `DROP FUNCTION` first. A fresh installation runs the same script.

Functions are replaced when the digest of the script differs from the recorded one. Dropping and recreating all of them
would handle signatures without a migration, but a write that is inside the fence's trigger would fail with "cache lookup
failed". Obsolete functions are those whose `pg_proc.xmin` the script did not change.

Digests have no order, so they cannot prevent a downgrade. An unknown migration name does. Several files can share a
number, because the name is the key; that also keeps parallel branches from colliding.

## DDL during the upgrade

The first version postponed the upgrade only while a statement held ACCESS EXCLUSIVE on a visible table. It passed until
the release removed `publish_existing_rows`; then both upgrade tests failed at once with "function does not exist". The
application's statement had entered the old `capture_ddl`, and the upgrade had committed under it. My guess that this
window was too small to matter was wrong.

| Option | Result |
|---|---|
| Keep obsolete functions | The old body still calls the new version of the other functions. An upgraded schema never equals a fresh one. |
| Lock something that the old capture function reads | It takes no lock at its start, and a statement that resumes after the commit is exactly the mixed case. |
| A temporary event trigger that holds a shared lock until commit | Transactions with temporary tables could starve the upgrade. Not built. |
| A temporary trigger at `ddl_command_start` that only waits, and a wait for earlier statements (chosen) | New DDL waits for the commit, and earlier DDL ends with the old functions. |

Waiting for every statement with a transaction ID was the next attempt, and would starve on a primary that always has a
long write running. The wait now covers statements with DDL in their text, an ACCESS EXCLUSIVE lock, or a lock on
`pg_publication`, which `capture_ddl` reads. It skips concurrent index builds, which can take hours. Three narrow races
remain, in which a statement can fail or a replica can get a mismatch that verification reports: DDL inside a function
that has none of those locks yet, an open transaction that has not yet seen the temporary trigger, and a concurrent index
build that ends during the commit.

## Digest versions

The released verifier compares any two complete checkpoints, and cannot be changed. It does skip a checkpoint with
`is_catalog_stale`, and prints its `pending_reason`. A new agent therefore sets both, and clears the digests, for a verifier
whose request has another digest version. A new verifier does the same to what it receives.

That is not enough for repair. An open mismatch survives the upgrade, and the key of a keyless row is its digest: a
replica with another version would delete nothing and insert duplicates in every pass. A version field in each request
would protect only a new receiver. The version is in the endpoint's path instead, so an old receiver answers 404.

A version field in the index's state would be ignored by the release after a downgrade. The version is mixed into the
index's secret instead, which every release already checks. Raising the constant therefore changes every digest by itself,
and the end-to-end test does exactly that with a build overlay.

## Field tags and golden files

Most message types are unexported, so a test cannot decode golden bytes into them from one place, and a run-time check
covers only what tests happen to send. `test/formats` type-checks the source instead, follows wrapper functions to the
codecs, and lists the key path and type of every scalar: 2,273 lines, identical before and after tagging 34 files. The
list for 084bbd8 is the golden file of the messages. The stored formats have real files, written by the released binary.

## Cutover between versions

An old driver or participant omits the checks that a release adds. Supporting every mixture would double the protocol's
cases for an operation that can wait a few minutes, so a differing protocol version blocks cutover. The released command
and driver do not know that blocker, so the path of the cutover's first call also has the protocol version.

## Details omitted from the manual

### Versions

`status` lists the versions in use, and `status --json` has them for each node, as `nodes[].versions`.

| Version | Meaning | If it differs between nodes |
|---|---|---|
| `binary` | The output of `lagproof version` | No effect |
| `protocol` | The messages between nodes | Replication, verification and repair continue, and cutover is blocked. A node refuses a peer that is too old. |
| `digest` | The row digests and hash trees | The copy is `pending`, with that reason. It is never a mismatch, and it is not repaired. |
| `schema` | The last migration of schema `lagproof` in an agent's copy | No effect, except that an old replica can stop as described above |

An agent whose digest version has changed deletes its digest index, and the scrub builds it again once. Verdicts are
pending until then. Repair open mismatches before such an upgrade, because a rebuilt index no longer knows which
copy's storage was damaged.

### Schema `lagproof`

Each agent upgrades its own copy before it uses a connection to it, and so also after a failover to a standby that
lacks the upgrade. In one transaction it runs the migrations that `lagproof.migration` does not list, replaces all
functions and event triggers if their text has changed, and drops the functions of the old release.

The upgrade locks none of the application's tables and is not replicated as DDL. The application's DDL statements wait
for it. If one of them has been running for more than a second, the agent names that backend in its log and tries again;
until then the agent, and a log store in the same node, do no work.

An agent leaves alone a schema that has a migration of a later release. Going back to an earlier release after its
copy was upgraded is not supported.

### Stored formats

| Data | Format version |
|---|---|
| Configuration, state files, topology, audit records, log anchor | 1 |
| Log segments, ledger, run files | 2 |
| Digest index | 3 |
| Reports | 1; `report check` verifies those of every release |

A node rebuilds a digest index of another version, and refuses any other data whose version it cannot read.
