# Questions for the last load tests

Written before the machines were borrowed. The development machine has 8 cores, and the test suite occupies them.

| Question | Smallest hardware that answers it |
|---|---|
| Do memory, disk use and lag stay flat at a high rate, across a wraparound? | One machine of 32 cores, shared with the next two |
| Do the fault schedules that never ran on the redesigns keep every promise under load? | The same |
| What does the copy wait for when processors are not the limit? | The same |
| Does the brief's scenario pass on the final build: 200 GB, a few hundred nodes, power loss and lost hosts? | Many machines: one has neither the disk nor separate hosts to lose |
