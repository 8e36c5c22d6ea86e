# Checking the catalog at each checkpoint

**Problem.** A rewrite, a new column with a default or a renamed enum label changes rows without a row event. The catalog
cannot be read as of a log position, and the fingerprint query is too slow for every second.

**Reading later is enough.** The catalog is read in a snapshot that includes every applied transaction. If a table's fingerprint
still equals the one it was indexed under, nothing happened before the checkpoint; otherwise the table is `pending`, even if the
change came after it. During a backlog one read serves many checkpoints. A change that is undone before the read would
escape, so DDL markers, which replicas also write to their own WAL, make checkpoints `pending` until the catalog is read again.

**A cheap probe.** Each checkpoint sums the `xmin` of the relevant catalog rows and loads fingerprints only if the sum changed. With
3,000 tables of 10 columns most seals took 32 to 64 ms on a busy machine, half of it in `pg_attribute`. Trusting the event
triggers instead would cost nothing, but DDL that bypasses them would then yield a false match. We kept the probe.

**A hole found by review.** Dropping a column and adding it again with another default, or swapping the names of two columns,
keeps the names, types and file node. The fingerprint now includes the local attribute numbers.

**TRUNCATE.** At first its new file node counted as a rewrite. A table that is truncated several times a second would then never
be verified, and would block cutover. Now the table is known to be empty and adopts the file node that the next checkpoint
reads. That node could come from a later rewrite. We first relied on DDL markers to tell, and accepted the gap for
DDL that bypasses them. An audit reproduced it as a false match; the node is now adopted only if `pg_attribute` is unchanged.

**Changes that are undone.** The same audit showed that "an equal fingerprint means nothing happened" is false when a
transaction changes the catalog, writes rows and changes it back. Renaming the table hid the writes, because the index
ignored an unknown name; it now finds tables by OID, and indexes one again if its name or column order differs in the
stream. Leaving the publication or restricting its operations hid them too, and swapping two enum labels misreported them; the
fingerprint now includes the identity or `xmin` of those catalog rows.

**Stored generated columns** are not in the stream before PostgreSQL 18, and we had listed them as not verified. But replacing
the function of such a column leaves old values on the source while replicas compute new ones, and that was reported as a match. The
scrub now evaluates the expression, and a differing stored value enters the row's digest. An update can keep that value, so
it queues such a row for another read.

A function replaced directly on one replica still matched, because each copy agreed with its own expression. The schema digest now
covers the bodies of directly called functions. Their deparsed text may differ between server versions; we compare it exactly all
the same, because ignoring parentheses could hide a real difference, and a false mismatch has a remedy.

## Proving generated values equal

Direct calls left four false matches: a function called by another, a function replaced and restored between two checkpoints, an
expression redefined on a replica, and a result that depends on the server. A fifth needed no tampering: after a replicated change
of an indirectly called function, an update of another column keeps the old value on the primary and recomputes it on each replica.

| Option | Outcome |
|---|---|
| Read each written row back and hash its stored values | Rejected. The value as of a checkpoint is gone once the row changes again, so a hot row would keep every checkpoint `pending`. |
| Evaluate the expression for each change in the feed | Rejected. An input that arrives as unchanged TOAST has the same problem, and the source would compute every value twice. |
| Follow `pg_depend` | Not enough alone: PostgreSQL records nothing for a string body. |
| Treat a string body as calling every function | Rejected. Any `CREATE FUNCTION` would index the table again. |
| Also follow each function whose name is a word of the body, and every user-defined operator and cast | Kept. The `xmin` of those functions is in the local fingerprint, which catches a change that is undone. |
| Have the primary look up its stored values by key | Rejected. It reads the primary's table three more times, and misses hot rows and tables without a key. |
| Have the primary evaluate the replica's inputs | Kept. It needs no I/O there, but sends the input columns across the link once per pass. |

A difference from the primary is `pending` and not a mismatch. A function that reads a table differs legitimately under lag, and a
repair would only compute the same value again, for ever.

The text of an expression is not stable under dump and restore: `code IN ('a', 'b')` on a `varchar` column moves its cast from the array to
the elements, and `BETWEEN` inside `AND` loses parentheses. Comparing it as printed would have blocked ordinary migrations, so we use the pretty
form without casts at array elements. `pg_get_expr` also locks the table, so the text is read with the definitions and not at each checkpoint.

## Ten thousand tables

Each statement made every copy read all fingerprints twice and all definitions once. There are now four steps, and each runs only if
the one before finds a change. The times are CPU times at 10,000 tables on an overloaded machine.

| Step | Cost |
|---|---|
| Has any transaction ended, other than a checkpoint or barrier that the feed has seen? | One snapshot |
| The count and the sum of `xmin` of the catalogs, without a join | 80 ms; the earlier probe took 107 to 165 ms of wall time |
| A version for each table | 270 ms |
| The fingerprint and the definition of each changed table | 20 ms for one |

Counting `pg_attribute` alone takes 18 ms, so no query makes the second step free. The statistics counters of the catalogs would, but they
arrive late and could give a false match. Two statements took 7.0 to 8.4 s to a match before (three runs). They now take 1.1 to 1.7 s
(four runs), and took 3.3 and 4.8 s directly after a restart of the agents.

An idle copy first used 27% of a core in the primary's server, 10% in a replica's and 15% in each agent. The goal is 5% in all.

| Cost | Change |
|---|---|
| The log's anchor is another transaction each second, so the primary never passed the first step | The anchor names its transaction. |
| The scrub sorted all tables after each pass, and its followers visited them again | It sorts only the due ones, and runs each 10 s unless somebody waits. |
| A pass of an empty table costs milliseconds, and each had one a minute | `scrub.interval` grows in proportion above 200 tables. |
| Two searches of all columns and a list of all indexes each 5 s | The interval grows with the size of `pg_attribute`. |
| The list of sequences scanned `pg_class` | It starts from `pg_sequence`. |

Over 60 s, shortly after a restart of the agents, the primary's server then used 5% and its agent 8%; a replica's used 2% and 5%. That still misses
the goal. The machine had a load average of 100, on which an idle coordinator used 2.5%. A third of the agent's samples are in the Go scheduler,
and 14% in the seal, which visits every table. The floor for a primary with any writes is the second step, 8% of a core at one checkpoint a second.
