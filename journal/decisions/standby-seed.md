# Adopting a physical standby

## Problem

A seed that had left the primary before `start` was stale by all the writes since. Repair corrects tens of thousands of rows a second, and the
design point writes 120,000. A standby that the operator promoted after `start` already continued from its [fork](adoption.md), but `start` refused a
target in recovery, so that order was impossible.

## Design

`start --adopt` starts the migration, waits until each standby has replayed an anchor whose position the log holds, promotes all of them, and then
adopts them as any other physical copy. A site that has acknowledged nothing retains the whole log, so the time between those steps does not matter.

| Question | Choice | Rejected |
|---|---|---|
| When is a standby covered? | Its inherited anchor is in the log. | A fresh marker: after a crash, a standby of an already promoted target would never see it. |
| What fences the clone? | The inherited fence, which admits no write in an unconfirmed run of a server. The first anchor follows its installation. | `default_transaction_read_only`, which a session can override. |
| Where is the progress stored? | Nowhere. Each step follows from the server's state, so the command is repeated after a crash. | |
| In which order? | Wait for all, promote all, adopt all. | Each by itself: a standby of an adopted target would inherit that one's identity, and one server can hold several shards. |
| Whose is a prepared transaction? | The primary's, if the fence has admitted no write since the fork. It is then rolled back. | Its ID or time, which say nothing after a fork. |
| `synchronous_standby_names` and the archive | Refused before any change. | Resetting them, which silently changes the site's durability. |
| The standby's slot on the primary | Named. | Dropping it: an inherited `primary_slot_name` can name the slot of a standby that is only stopped. |

The worst mistake is a connection string that reaches the primary's own standby. Its promotion would stop commits, and the later timeline would make
the primary's agents leave the real primary. The advisory-lock probe therefore covers the standbys that a copy lists.

## Evidence

`TestStandbysArePromotedUnderLoadAndNeedNoRepair` has three standbys under load: one with its own standby, one cascaded and one with paused replay. The
first command is killed while it waits. At the fork, one transaction is open, two are prepared and a concurrent index build waits. No row is repaired, and the
cutover loses no write. A second test promotes by hand, as a crash would leave it, and restarts the server and the agent. These ran on PostgreSQL 15 and 18.
Several shards on one standby, and a role without superuser, were only reasoned. No large seed was timed.

We had put the warning about prepared transactions of other databases into `check`. A standby's `pg_prepared_xacts` is empty, so it follows the promotion.
