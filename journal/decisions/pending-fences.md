# Starting beside long transactions

## Problem

`CREATE TRIGGER` needs `SHARE ROW EXCLUSIVE`: it waits for every open writer of the table, and every later one queues behind it.
Beside eight sessions with transactions of 3 to 10 s, `start` gave up after a minute. Its timeout also grew to 5 s whenever all open
transactions happened to be younger than that, and stalled the short ones. An anti-wraparound vacuum yields to no lock request at all.

## Options

| Option | Verdict |
|---|---|
| Wait in the lock queue | Stalls every writer of the table for up to the longest transaction. |
| Insert the row of `pg_trigger` directly | Needs a superuser, and writes a catalog without its lock. Not built. |
| Publish the table now, and fence it later | Chosen. `ALTER PUBLICATION` needs only `SHARE UPDATE EXCLUSIVE`, which delays no write. |

Publishing without draining the writers is safe only before the log's slot exists, because its creation waits for them. A table that
a schema dump finds unpublished therefore still takes the full lock.

The pending state is a table, not the mere absence of the trigger. Otherwise the agent would undo the emergency SQL and
`pg_restore --clean`, and a dropped trigger would no longer stop the verdicts.

A transaction's age does not tell a long one from the head of a row lock's queue, which a longer timeout does drain. A transaction
counts as long if two samples 450 ms apart both show it holding the table and waiting for no lock.

The vacuum blocks the publication too, so it is cancelled. It loses its list of dead rows, but not the pages that it has frozen.

## Result

Eight long writers and 200 short transactions a second on one table, three runs on three shared cores: `start` returned after 2 to 3 s, and the
slowest short transaction took 0.02 to 0.03 s.

## Wrong guess

Targets always get the trigger, so the schema comparison reported it as theirs alone and refused the cutover that would have created it.
