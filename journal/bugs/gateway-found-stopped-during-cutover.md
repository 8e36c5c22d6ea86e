# A gateway was once found stopped (not reproduced)

Seen once by a model, on an overloaded machine, after every other node had been killed during a cutover. No log of it was found.

**Attempt.** In a local cluster with four reconnecting writers, the processes of all 13 other nodes were killed within 250 ms of the start of an
attempt, and started again 6 s later. In 12 rounds the gateway kept its process, and its log had no panic.

**By reading.** The gateway's service returns an error only if it cannot listen at its start. `node --all` stops every node if one of them exits
with a status within 5 s of the command's start, which would look the same, but nothing shows that this happened.
