# The full-size test after the redesigns

The questions, which need 16 shards on separate hosts that share the links:

1. How far from the limit is the first permitted cutover, and do the shards finish together?
2. Does the application keep its 60,000 transactions/s before, during and after a cutover?
3. How fast does the backlog of a break drain?
4. How long do a cutover and a rollback wait and pause, with 9,000 sessions, 5,000 sequences and long transactions?

The next question needs only two such shards: how much of the copy's time is pacing?
