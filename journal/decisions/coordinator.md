# Coordinator: embedded etcd behind the node RPC

## Problem

The coordinator holds a few kilobytes that change a few times in a migration. One change, the cutover
decision, must be linearizable and must reach hundreds of nodes while clients are stalled. Members can
return with an old or empty disk, and `finish` must be able to retire a member's site.

## Client access

| Option | Assessment |
|---|---|
| etcd's gRPC client on a client port | A second port and TLS configuration per member. One watch is pinned to one member, which may be a follower a round trip behind, or cut off. |
| The member serves the store over the node RPC, through etcd's in-process client (chosen) | Site routes and link faults apply unchanged. The member can refuse until it has caught up. |

Every node streams from all members and keeps the highest revision, so the decision travels once, from
the leader. That removed the planned "push the decision" messages to gateways and agents. Updates start
from the cached state, which saves the read before the compare-and-swap. Requests are hedged across
members after 300 ms, so a swap can execute twice; a token stored with each revision lets the repeat
report success instead of applying a non-idempotent change again.

## Package embed was dropped

The local cluster cuts peer traffic per pair of sites, so its proxy must know who is calling. etcd has no
dial hook. The plan was to bind outgoing connections to the listen address through `PeerTLSInfo.LocalAddr`.
Reading `embed/etcd.go` (v3.7.4) showed that this field is overwritten, and that the replacement skips
loopback addresses. Calling `etcdserver.NewServer` directly takes about the same number of lines.

## Old and empty disks

Raft assumes that a member never forgets what it acknowledged. A restored disk looks exactly like a crash.

| Option | Assessment |
|---|---|
| Trust the disk | The member can vote for a candidate that lacks a committed entry. |
| Compare the local log with the leader's match index | etcd exposes neither before the server starts, and it does not cover a corrupt disk. |
| Always require every peer before starting | Safe, but after a site is lost for good, one restart would make `region remove` impossible. |
| Discard the disk whenever the others have a quorum (chosen) | Covers old, corrupt and empty disks with one path, which every ordinary restart exercises. |

The price is a membership change per restart. It is proposed only after a linearizable read has proved that
the others form a quorum. When they do not, the member trusts its disk; that combination of two faults is
a documented limit. Member IDs are random, because etcd derives them from the clock, and a removed ID can never rejoin.

Every state in a node's cache was once committed, so a member that is offered a higher revision than its
own stores it. That is what lets a deployment with one member survive the loss of its disk.

## A partition that was not one

After dropping `embed`, the source address went into `ServerConfig.LocalAddress`, which only `embed`
reads. Peer traffic therefore ignored every link fault, and 63 fault cases passed without ever cutting
etcd. The stall benchmark exposed it: with 80 ms round trips, the commit took 7 ms. A test now requires
that a source which is isolated after its vote stays closed.

## Two members that start together

The first rule let a member resume from its disk whenever the others had no quorum. Under the race
detector, `TestMemberWithOldOrEmptyDiskCatchesUp` then lost a committed record: the member with the old
disk and a lagging member started at the same moment and elected one of themselves, although the member
that held the record was running. Now members read the end of their raft log before starting, resume one
at a time with the most recent log first, and stop resuming once a quorum runs; the rest join as learners.
A new cluster likewise needs every member to report that it has no data, not only a majority.

## An old disk while a second member is down

The rule above trusted a member's disk when the others had no quorum. With A and B holding a commit, A down and B back
from an old disk, B and C elected a leader without it. A supervisor could then abort the attempt, and a source that had
not yet heard of the commit would reopen beside an open target. Other nodes' caches usually repaired this first, which
is why the chaos schedule for it passed five times of five. `TestOldDiskFormsNoQuorumWhileAnotherMemberIsDown` fails on
the old rule every time.

| Option | Assessment |
|---|---|
| Resume, but first ask every reachable node for its state | Not sufficient: A may be merely cut off, and its site may have acted on the entry. |
| A voted source reopens only after the target has durably recorded the abort | Closes the hole for commits, but a cut-off target would then keep the source closed on every abort. |
| Require `preparing` on every member, and resume only if the running member knows no undecided attempt | Any dead member would block a cutover, and other updates could still be lost. |
| Resume only when every quorum has two members among those reachable (chosen) | One of the two has each committed entry. With three members, that means all three. |

The price is that one member down and a second restarted leave no quorum until the first returns. Writes, replication
and verification do not need one. `region remove --force-quorum` is the way out after a permanent loss, and there, as
with a single member, asking the other nodes is the remaining defence.

The old rule had a second hole: after 10 s without an election among running peers, a member resumed from its disk.
That timeout existed because a running learner counted towards the peers' quorum. Voters are now counted, and the
timeout is gone.

## A match that took 10.1 s

The `verify` command read the topology through a quorum to find the primary, and waited 10 s before it fell back to
asking the agents. The verifier itself never needed the coordinator. The command now falls back sooner. The logs of that
run were not kept, so why the quorum was absent is an inference from the following.

With the timeout gone, a loop of random restarts got stuck in 6 or more of 16 clusters. A joining member lists itself as a
voter until it has applied the log, so it reported data, and a learner never forgets its leader. A voter that restarted
meanwhile therefore kept trying to join through the learner, which the timeout used to end after 10 s. A member now
reports data only as a voter, and a learner asks the voters whether a leader exists. The same loop then made 313
restarts without getting stuck; the quorum was back within 1.5 s in 213 of them, and within 7.5 s in all.

## Asking the other nodes

A member that started without a running quorum first waited one second for the other nodes' states. In one test run,
whose process logged almost nothing for five seconds, a single member then answered from its old disk. It now waits up to
8 s for a silent node. With one member this remains a best effort: only three members tolerate an old disk whatever is unreachable.

The same test failed again at a load average of 170. The 8 s had never applied: a first call gives up after its idle timeout of 5 s, and was
not repeated. A node that answers after 6 s reproduces it. Silent nodes are now asked again, and a single member waits 30 s.

## What an independent review found

Each case was reproduced on real processes first.

**A data directory of another migration.** Members trust any higher revision that a node offers. One gateway was started
on the directory that it had used in a rehearsal with a cutover. Within 3 s etcd held the rehearsal's topology, the source
was fenced as `superseded`, and no copy was primary.

| Option | Assessment |
|---|---|
| Ignore a topology cache with another migration's ID | Leaves that migration's etcd data and log segments in use. |
| Record the node and the migration in each data directory, and refuse any other (chosen) | The ID derives from the secret key, so it misses a second migration that reuses the secrets. |
| A random `run_id` in the topology, set by `start`; only a state with the same one supersedes it (also chosen) | Protects etcd and the other nodes under reused secrets. The stale node keeps its own topology and logs an error. It does not exit, because a single member restored from an earlier migration would then stop every gateway. |

**A removed member that the quorum still needs.** With two members, `region remove` commits, and up to 200 ms later the
leader removes the member from etcd. If that member restarted in between, it never started etcd again, the other could not
elect itself, and `--force-quorum` had no effect. A member with data now resumes if a running peer lists it as a voter.
Losing it for good in that window still needs the other member's `etcd` directory removed.

**A corrupt log with two members**, which is what `finish` leaves of three sites. The other member alone is no quorum, so the
corrupt one tried to resume for ever. It now discards its data, which is the path of an empty disk. A single member does not:
its audit log has no other copy.

**A truncated database.** In chaos schedule mixed 60031, a member resumed from a bbolt file of 12,750 bytes while another member
was restarting. It ended with SIGBUS at every start, and the other waited for it, so there was no quorum. A file shorter than its
header says now counts like a corrupt log. Wider checks were tried by inverting each byte of a small database in turn:

| Check | Result |
|---|---|
| `Tx.Check` | Panics in a goroutine of its own, which ends the process |
| A walk of every entry under `debug.SetPanicOnFault` | Missed at least 40 bytes of page headers at which bbolt then panics. With `Bucket.Stats` added for those, the trial did not end in 150 s |
| Delete the database and replay the log, which has checksums | Not built. An emptied file did recover in one test, but the log is complete only until the first snapshot, and etcd 3.7 takes its first voters from the database |
| The header and the file's size (chosen) | Safe, and detects truncation only |

A missing or empty file was first accepted, because etcd rebuilds it from the log. That holds only until the first snapshot: after 10,500
writes, an emptied file made etcd panic at the start. With a snapshot record in the log, such a file now counts as corrupt too.

Damage to a page in use therefore remains undetected when a member resumes, which it does only while the others lack a quorum.

**A full disk and a second restart.** etcd is usually idle, so logs are equal and the name decides who resumes first. A member
that waited for free space kept that turn, and the other two had no quorum. It now loses every tie.

Not reproduced, and left: a learner whose voters both lose their disks before it has caught up would wait for the new cluster
until it is restarted.

## A second bootstrap beside a leader

On an overloaded disk a test panicked in raft with `tocommit(10) is out of range`. The first cluster had elected a leader, but no member had
written its voter file within 10 s. One member gave up, saw only peers without data, and bootstrapped again with an empty log and the same ID, whose
acknowledgements the leader remembered. Keeping the first log would need a marker to tell it from a learner's. A member now simply waits while any
peer knows a leader: it then joins as a learner, or bootstraps once that leader has stepped down and forgotten the acknowledgements.

## Timeouts on an overloaded machine

Six copies of the package's tests, started beside a whole test run at a load average near 200, each failed two to five tests, and that run
failed seven. Most waited 45 s for the membership or failed a request; none panicked. Alone, the package passed. We take this for a lack of CPU and disk
under election timeouts of 1 s, but did not trace each failure. `make test` now runs four packages at once.

## A watch of another migration that was never refused

`TestCacheOfAnEarlierMigrationDoesNotReplaceTheTopology` failed in one of five full test runs. A member compared `run_id` only when a watch
began, with a state that trails each commit. A watch that began just after `start` therefore stayed open, and its node logged no error.
No topology was replaced, because each store checks `run_id` itself. The member now compares it for every state of the watch.

## Details omitted from the manual

### The coordinator

The members are the coordinator nodes of the participating sites, in configuration order. Of four or six,
the last is a spare that joins when a site is removed. Use one node in each of four sites, so that three
remain after `finish`.

| A member starts, and | It |
|---|---|
| the others have a quorum | discards its data, joins as a learner and votes once it has caught up, so an old, corrupt or empty disk is harmless |
| they have none, and it has data | waits until every member is reachable (four of five), then resumes from its disk after those whose log is more recent |
| they have none, and it has no data | waits |
| it is the only one with data | restarts the cluster alone, and the others join it |
| every member is reachable and has no data | starts a new cluster, and nodes restore the topology from their caches; the audit log is lost |

A restarted member cannot tell a current disk from an old one. So **if one member of three is down and another restarts,
there is no quorum until the first returns.** If its site is permanently lost, `lagproof region remove SITE --force-quorum`
lets the others resume from their disks, with the latest topology that any reachable node knows. Stop every node and
database of that site first: a decision that only they know is lost.

A member that resumes from its disk first waits up to 8 s for every other node's topology, and a single member up to 30 s.
That is its only protection against an old disk, so use three.

A member waits for 160 MiB of free space before it starts, and one whose disk fills up while it runs exits until the
disk is freed. While the others have no quorum, a member with a corrupt raft log or a truncated database counts as empty if another
member runs with data. After other corruption, or as the only member, it fails until its `etcd` directory is removed. etcd's database
has no checksums, so a member that resumes from its disk may not detect damage within a stored value.

A member of a removed site keeps voting, also after a restart, for as long as the quorum needs it.
