# Moving other consumers' slots

## Problem

A slot of Debezium or of a subscription blocked the cutover by name, and its consumer had no position from which to continue.

## Where the target's slot begins

It must begin after the applier's last commit and before the application's first. The rejected options were not measured; the reasons are from reading PostgreSQL.

| Option | Verdict |
|---|---|
| Create it in the pause | The creation waits for every write transaction of the server, in any database, and writes files. |
| Advance it in the pause | An advance reads all WAL since the slot's `restart_lsn`: seconds at the design rate. |
| Prepare it under another name, and copy it after the decision | A consumer that finds no slot may create one, and silently miss changes. |
| Create it under its name before the pause, record the LSN in the pause, advance it after the decision | Chosen. A consumer that connects before the command has returned can repeat changes, but misses none. |

The pause gains one `UPDATE` of a tiny table inside each of two existing transactions, and one query beside the wait for the final marker.

Five alternating rehearsals with two slots, on a machine with a load of over 200, paused for 128 to 282 ms (median 201) when the slots moved and for
170 to 292 ms (median 205) when they stayed. That excludes only a large difference. Step `close` alone took 34 against 28 ms, so the preparation now
runs that query on each connection beforehand; this was not measured again.

## Where the source's slot ends

The former primary becomes a replica, and its slot would go on delivering the applier's changes. A subscription cannot stop at an LSN.
Dropping or renaming the publication would stop it with an error, before it confirms the end. So the demotion sets `publish = ''`, which
pgoutput applies from that point of the WAL on.

There are two LSNs on the source. A consumer that stops at an LSN confirms only its last message, which precedes it. So the slot counts as
consumed at the LSN of the close, and the command prints the later one of the demotion.

## Wrong guess

A promotion shares the preparation of the target, so the first version asked the lost primary for its slots, and every promotion failed.
