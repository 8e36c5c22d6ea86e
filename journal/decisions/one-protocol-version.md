# One protocol version on all nodes

Replaces the promise of `rolling-upgrade.md` that nodes of two releases work together.

## Problem

That promise froze every message: the format tests held 5,011 field paths of 63c854af, of which 3,261 were messages. In
19 places a caller took "the peer lacks this endpoint" for an empty answer, among them the evidence of a resync and the
confirmation of a restarted primary. One known issue came from that: an old replica's agent counted as having answered.
The new copy and capture replace most of their messages, and would have had to keep the old ones beside them.

## Options

| Option | Result |
|---|---|
| Raise the minimum version in the existing header check | Rejected. A released server accepts any higher version and **runs the handler**; the new caller would only discard the response. A repair batch or a cutover step could run with fields that the old node ignores. This was my first plan. |
| Answer an old caller with 404 or `unsupported` | Rejected. Releases 2 and 3 read that as an older node whose evidence they can do without. |
| The version in every path, and status 426 for any other | Chosen. No handler of another version can run, in either direction. Old callers see a running node that rejects them, and retry. |
| Keep `/status` readable across versions | Rejected. It would freeze the largest message, 300 fields. The refusal itself is enough for `status` to name the nodes. |

The error has no code, like a network failure, so every retry loop waits without a change. Three callers must tell the
two apart, because they act on silence: `promote` counts such a node as a reachable primary, `uninstall` does not go
around it, and a cutover does not skip such a gateway.

A change of the digest version now raises the protocol version, which removed the second, per-endpoint scope. A stored
verdict record can still hold checkpoints of two digest versions, and stays pending.

## What stays, although it looks like code for old nodes

It reads stored data: the replay of a `DROP OWNED` marker of fe3df62, which can still be in a log or in
`lagproof.ddl_failure`, and the emergency SQL's branch for a schema of 084bbd8 that was never upgraded.

## Cost

Replication, verdicts and repair pause from the first restarted agent to the last, and the slot retains WAL meanwhile.
The application's writes continue. etcd's own protocol is unchanged, so the coordinators keep their quorum.

## What failed

`dev up --node-binary` waited for the coordinator through a call, and so for ever with released nodes. It now uses
`/readyz`.
