# Faults that were seen and never reproduced

Each was seen on an overloaded machine or in a long run. None has a test, because no attempt has repeated it at will.

| Observation | State |
|---|---|
| A gateway was no longer running after every other node had been killed during a cutover. An agent also once ended without a message, seconds after its start. | Twelve attempts did not repeat the former. A signal from another test is suspected. |
| After a break of a 1.5 MB/s link, a replica's lag grew for another 14 s before it fell. | The cause is unknown. |
| The warming before a cutover read nothing and used half of `--timeout`. | Seen [several times under one heavy load](../measurements/fault-check-of-large-data-paths.md). The cause is unknown. |
| An initial copy of 4 million rows got no verdict in three minutes. | Three possible causes are fixed. |
| A replica's scrub reported a damaged row with a large value that nobody had damaged, after a rollback and a lost slot. | A possible cause is fixed. |
