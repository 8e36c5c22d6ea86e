# What the fixes after fe3df62 cost

fe3df62 and d163cb2 ran alternately, three times each, on an idle 32-core machine.

- Through the gateway, with a synchronous standby, reads fell to 32 to 60% of their former rate and writes to 55 to 75%.
  The likely cause is the confirmation of each transaction's end against the standby's flush position, which adds a round trip
  even to a read. The fixes were not measured one by one, so the pooled connection's new check has an unknown share.
- Direct writes did not change: 16,500/s for both, although the fence now tests the confirmation of the server's start.
- Writing 500,000 changes and waiting for their match took 4.6 s (4.5-5.2) against 4.7 s (4.4-5.7). The single writer limits
  that run, so it shows only that apply keeps up with 100,000 changes/s, although replicas now wait for their standbys.

Nothing was tuned. Exempting reads from the confirmation was considered and rejected: `SELECT record_payment(1)` can be the
retry of a commit that no standby has.

In the same comparison at 165add9, gateway reads are at 26 to 53% of fe3df62 and gateway writes at 51 to
65%. Direct writes are within fe3df62's range. A direct client with `synchronous_commit = off` is at 10%, because the fence now makes it
wait for the synchronous standby.

At d9b5543, gateway reads are at 26 to 55% of fe3df62 and gateway writes at 51 to 57%. Direct
writes fell to 81%, probably through the check that raises `synchronous_commit` again at each commit. With `synchronous_commit = off` they
are at 15%; fe3df62 itself was slower in that case than in the earlier comparison.

The comparison at ab42852 is the table of `docs/benchmarks.md`: gateway reads at 28 to 54%, gateway writes at 50 to 70%, direct writes at 85%, and 17% with
`synchronous_commit = off`. The subtransaction that each commit check has since gained shows no cost beyond the spread of the runs.
