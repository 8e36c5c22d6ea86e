# An empty streamed transaction stalls a replica's hasher

On a replica, a reader of the chain ends at any streamed commit beyond the start of its successor. We had assumed that such a transaction always has changes. The server also
streams one that writes only unpublished tables, and the decoder cannot change readers there, because the successor need not repeat it. If the reader was that of the
permanent slot, the stream failed. Each new stream planned the same stretch and failed at the same commit, so the replica sealed no checkpoint.

That end now counts as the failure of a copy, so the permanent slot continues alone for 30 s. `TestReplicaStreamPassesAnEmptyStreamedTransactionAtTheEndOfAStretch` failed four times in four without it.

We found it by reading the code after one of six initial copies had ended in "has sealed no checkpoint" with idle processors. That run left no logs, so this cause is not confirmed for it.
