# The dashboard asks the nodes itself

**Problem.** The page showed a coordinator node's latest sample. An idle node sampled every 10 s, so switching to one showed "Safe to
cut over" for up to 12 s after a row was corrupted. Without a quorum the page showed a cut-off node's view, in which the primary and
a healthy region were unreachable.

**Options.** Refusing old samples and choosing the best-connected node would shrink both faults, but any node's view can differ from
the operator's. The command now runs the same collection as `status` for each request, so the two cannot disagree. The cost is one call
to each node per second and open page, as with `status --watch`. Only the history still comes from the coordinator nodes.

**Late answers.** A stalled node delays the collection by its 3 s timeout, during which the old answer would stay on the page. A
fixed age limit would never show "Safe" while an irrelevant node is down, although `status` does. The page instead withdraws a positive
answer when the next one takes 500 ms longer than the last.

**Unknown lag.** Without the head of the log, the lag was computed against position 0 and came out as zero. It is now marked unknown,
and the exposure is the age of the replica's last commit, which checkpoints bound to a second while the primary is reachable.

## Details omitted from the manual

### What is unknown

| Situation | The page |
|---|---|
| An answer takes half a second longer than the last one | Withdraws "Safe to cut over" until it arrives. |
| No node answers, or the command has stopped | Turns grey and says that the status is unknown. |
| The primary is cut off | Shows each replica's lag as unknown, with the time since the last commit that it has. `status` prints the same. That time compares your clock with the primary's. |
| A shard's verifier does not answer | Shows the number of incidents as unknown. |
| A lag was unknown | Leaves a gap in the plot. The coordinator nodes keep the history in memory, and the page uses the most complete one. |
