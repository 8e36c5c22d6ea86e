# Holding long and overlapping transactions first

## Problem

Four sessions with transactions of 3 to 10 s refused every default cutover, and `--max-pause 15s` stopped all writes for 6.7 s.
[Clients with two overlapping transactions](../bugs/overlapping-transactions-prevent-cutover.md) aborted every attempt.

## Which sessions to hold first

The gateway cannot know a transaction's duration at its start, so it uses the past. Only the last rule was built.

| Rule | Why not |
|---|---|
| A session whose open transaction is old | An abandoned `psql` then looks like a job, so `--dry-run` passes and the attempt waits in vain. An ended transaction shows that they end. |
| A session that has ever run a long one | In one shared pool every connection soon qualifies, and after one stall all do. Short transactions would wait for the whole drain. |
| A list of roles in the configuration | The default would stay wrong. |
| A quarter of the ended transactions of the session, or of its role, took a second (chosen) | |

A session that was idle in a transaction when a hold failed is held first in the next attempt too, but only directly before the pause.

The drain runs beside the creation of the slots, which also waits for open write transactions.

## Results

One run each, on two cores of a busy machine:

| Workload | Before | After |
|---|---|---|
| Four sessions with 3 to 10 s transactions, and 200 short ones a second | Refused | The first attempt commits. The slowest short transaction took 0.24 s. |
| 16 clients with an outer and an inner connection | Every attempt aborts. | The first aborts after 2 s, and the second commits. |
| The same, with the connections swapping roles | Every attempt aborts. | Unchanged, and a known issue |
