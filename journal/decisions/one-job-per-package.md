# One job per package, and what stays separate

## Problem

At 63c854af package `schema` had 51 files with seven jobs, `changelog` had storage, routing, leadership and restore
detection, and `gateway.session` mixed the protocol's state with I/O. A review also counted three disk buffers, three
request coalescers, two relays and two gap classifiers.

## Package schema

Its 46 product files had 6,575 lines, and each job reached the others' state through one `Service`. A table of the names
that each file took from each other file gave the boundaries. The jobs shared only a connection, the call to the primary's
agent, and the mutex that serializes installation and removal.

| Option | Verdict |
|---|---|
| A service for each job, started by `node` | Not built. The status needs the roles, the clustering and the comparison in a fixed order under one mutex. |
| Packages below one service | Chosen. `schema` keeps the status, in 650 lines, and passes the mutex to the three packages that need it. |
| Upgrade's script in `upgrade` | Not possible. An installation records the digest of that script, and the script contains the installation's. `install` builds it, and `upgrade` runs it. |

The string literals of the Go files were compared before and after the move: only one query's indentation differs. The tests stay in
`internal/schema`, because nearly each installs, dumps, restores and compares through one fixture.

## What has one implementation

| Logic | Package | Users |
|---|---|---|
| Data on disk that a crash may lose | `platform/spill` | The spool, capture's queue, the read-ahead buffer and previews |
| One query for concurrent callers | `gateway/coalesce` | Commit polls, fence checks, write barriers, role and resync reads |
| Which rows a gap wrote | `verify/digestindex` | Repair only compares `xmin` with the horizon, if the index is newer than the gap ([decision](one-rule-for-a-gap.md)) |

The trial restore uses `singleflight` and not `coalesce`: it may join a dump that has already started, which `coalesce` forbids.

## The two relays stay

They share only a purpose, that data leaves the primary's site once.

| | Log (`changelog`) | Initial copy (`replica/backfill`) |
|---|---|---|
| Data | One ordered stream, from any position | Independent chunks, each with a snapshot |
| Who relays | One replica | The target that proposes the chunk first |
| Valid for a reader if | Its last transaction is in the buffer | The snapshot follows its applied position |
| Kept until | The readers' leases have passed it | Its readers have it, or for 10 s |
| Bypassed if | A probe shows that the direct route is faster | A transfer takes four times as long as a direct read |

A common relay would take each row as a parameter, and put two correctness arguments behind one interface. The copy once had the
log's single relay, and a slow link into it slowed every target ([decision](relay-on-every-target.md)).

## The gateway's session is still large

`gateway/protocol` has the request queue, the statement table, the commit proofs and the injected messages, and the linter keeps
sockets, locks and clocks out of it. `session` still has 162 methods in 36 files, against 164 in 33: admission, pooling, moves,
drains and read endpoints, most of which wait or use a connection.

Three protocol sequences remain there, because they wait for the server between two messages: the repeated Parse of a statement, the
read of its literals' settings, and the injected Sync. In the state machine each would need a stored continuation, in the path of
every request. That was not attempted.

## Names

`witness` is the last received point, and `surveyOtherSites` is `queryReplicaPositions`. The file `log-witness-SHARD.json` keeps its
name, so that released data opens. "Hold" still has two meanings, a cutover's step and the fence's mode `held`, because both are stored.

## Unused code

`deadcode` found eight functions, all used only by tests: one is deleted, one moved to a test file, and six stay. It sees no method of a type that
reflection reaches, so a type-checked count of uses followed: one more method and one field. Every SQL function has a caller, and
every endpoint a client. The rest was found by its comments: two branches for the role export of an older agent, and the overview that
a coordinator built for an older dashboard. The code for stored data of earlier releases [stays](one-protocol-version.md).
