# Checking a database's identity on every connection

## Problem

Each database records its shard, site and migration in `lagproof.identity`. The gateway, the applier and the schema service
checked it. The hasher, the scrub, the verifier, the log store, repair and the fence's resolver did not, on the assumption
that a continuity check would stop them. Two edits of the configuration of a running local cluster showed otherwise.

| Edit | Result |
|---|---|
| One replica's connection string names another replica | Its hasher created a slot there and rebuilt its index. `verify` reported a match with exit status 0, while the real copy lacked a row. |
| The primaries of two shards are swapped | One log store fenced the other shard's primary as `held`, and the other began a new generation there. After the edit was undone, that primary still refused writes, and every replica needed a resync. |

## Options

| Option | Assessment |
|---|---|
| A check in each service | About 25 call sites, and the next service can forget it. |
| One check when the node starts | Misses a wrong second host in a connection string, and a changed DNS name. |
| A check in every connection's validation (chosen) | Two more queries for each connection. A wrong host is skipped like a standby. |

The expected identity and the connection string travel together as one `postgres.Database`, so that no call site drops it by
accident. At first it was appended to the string after a NUL byte, which kept every signature but made a string that only one
package could parse. A connection parameter would have reached `pg_dump`, which rejects unknown ones. A database without an identity is accepted,
because an empty target and the source before `start` have none.

## A second configuration in one directory

`init` and `run` reused any secrets that they found, and the message for an existing file even suggested `--config`. A second
configuration beside a stopped migration therefore had its identity, slot names and data directories. The nodes loaded the
phase `running`, so `run` skipped `check` and the installation, waited for ever on a source without a publication, and
discarded the first migration's digest index. No identity check applied, because the new databases had no identity yet.

A new configuration now refuses existing secrets. Deriving the directory names from the file's name would have fixed
`--config`, but not a deleted and rewritten `lagproof.yaml`. For the same reason a lost `_migration.key` or `_ca.crt` is an
error: a new one made the nodes refuse their data directories, with the advice to empty them.
