# Gateway throughput

## Problem

The goal at 9,000 connections is PgBouncer's throughput per core, and twice one PgBouncer process in all.

## Limit

A one-statement transaction needs two reads and two writes. `perf` shows that on this virtual machine the writes alone
take 58% of PgBouncer's time, because a loopback write also delivers the packet and wakes the receiver; the reads and
`epoll_wait` take 11%. A proxy that cost nothing else would therefore be about 1.45 times PgBouncer per core. Twice
PgBouncer is possible only with more cores.

## First design

One goroutine per socket reads and writes directly to the attached peer, with no channel on the data path and no
decoding of rows. The alternative, an event loop per core, was not built: restoring session state, logging in to servers
and waiting for a cutover are all blocking steps that would each become a state machine.

## Measurements

Key lookups, simple protocol, 32 server connections, an otherwise idle 32-vCPU machine, three alternating runs of 3 s.
Thousand transactions/s, median (range).

| Version | 1 core | 4 cores | All cores | PgBouncer 1.18 in the same runs |
|---|---|---|---|---|
| `net.Conn` (a5589db) | 19.5 (15.4-22.4) | 62.5 (41.6-63.7) | 60.2 (42.7-60.3) | 23.9 (16.8-26.3) |
| Direct system calls (027f198) | 24.3 (22.2-24.3) | 65.5 (58.6-67.9) | 57.7 (57.1-59.4) | 26.9 (26.2-27.4) |

The second version skips the read that `net.Conn` attempts before every wait, bypasses the scheduler's system call path,
and avoids two cache misses. These were measured only together. The raw medians suggest 25%, but PgBouncer also ran faster
in those runs: the ratio to it went from 0.74-0.94 to 0.85-0.90 by throughput, and from 0.74-0.93 to 0.84-0.90 by CPU
time. **The gain is not outside the noise.** It stays because the profile share of reading fell from 17% to about 11%.

A short read does not prove that a socket is drained: if the data and the FIN arrive together there is no second
notification, and the session would hold its server connection for ever. `TCP_INQ` reports a pending FIN.

## What limited it

- **Per core the goal is missed by about a tenth.** 31% of the time is in user space, against 14% for PgBouncer, and no
  function has more than 1.5%. The guess that scanning SQL would matter was wrong: it takes about 1%. The samples fall on
  the first access to each goroutine, stack, channel and buffer, which suggests cache and TLB misses: a queued client is
  resumed twice per transaction, a third of a second apart.
- With all 32 cores the rate is no higher than with four, at 9,500 instead of 16,700 transactions per CPU-second. The
  likely cause is that each handoff wakes an idle thread.
- Not tried: joining the queue before reading the request, which would touch each client once. The gateway could then not
  see that the request only prepares a statement, and pgbench would deadlock on a full pool.

## Second design: an event loop with blocking handlers

The objection to an event loop was the state machines. It disappears if a handler that is about to block starts a new
worker and keeps the old goroutine for itself (`socket.Conn.Detach`). Only the wait for a permit, through which nearly
every transaction passes at 9,000 connections, suspends the handler instead. One epoll set serves all workers. Another
worker starts only after 500 µs without an empty poll, and ends at its first one, so no thread is woken for one message.
The descriptors leave Go's own poller, which would wake a thread for each packet. `EPOLLRDHUP` replaced `TCP_INQ`.

| Change, one core | Share of time in user space (`perf`; PgBouncer 14%) |
|---|---|
| A goroutine for each socket | 31% |
| Event loop | 22.6% |
| Session, socket, queue entry and input buffer in one allocation; output buffers borrowed from the server connection | 18.3% |

The last two are single profiles on a loaded machine. Throughput was measured only for both together, alternating with
the first design, three runs of 3 s, simple protocol. The host's other tenants disturbed three of the six runs.

| Version | 1 core, per CPU-second, of PgBouncer's in the same run | All cores, thousand/s | All cores, per CPU-second |
|---|---|---|---|
| Goroutines (fbdac9d) | 0.98, 0.90, 0.93 | 55.9, 50.9, 39.8 | 8,300, 8,200, 8,500 |
| Event loop, 500 µs (kept) | 0.97, 1.11, 0.84 | 78.0, 66.9, 60.2 | 14,200, 15,700, 15,400 |
| Event loop, 100 µs | | 78.5, 47.2, 60.9 | 14,000, 14,200, 14,400 |
| Event loop, 3 ms | | 79.3, 38.2, 57.1 | 16,000, 15,100, 15,700 |

**On one core the gain is inside the noise.** With all cores a transaction costs 45% less CPU. The saturation time hardly
matters, so the guess that starting workers is the remaining cost was wrong.

## What limited the second design

- One core: 81% of the time is in the kernel, and 30% in waking the receiver of each write.
- All cores: about 0.68 of PgBouncer's rate per CPU-second, and under half the total of 32 PgBouncer processes. The next two sections have profiles.
- Not tried: a queue and a pool for each worker, and prefetching the next queued session.

## CPU time on several cores

One `perf` profile each, 9,000 clients, on eight cores that the clients, the server and other jobs shared. All three ran at
20,000-22,000 transactions/s, so this shows the cost of using several threads, not that of a higher rate. Microseconds per transaction:

| Part | Gateway, 1 core | Gateway, 8 cores | 4 PgBouncer processes |
|---|---|---|---|
| `sendto` | 24.2 | 25.3 | 19.1 |
| `recvfrom` and `epoll_wait` | 3.3 | 4.6 | 4.7 |
| Context switches | 1.4 | 3.8 | 5.9 |
| User space | 8.0 | 11.6 | 5.5 |
| All | 37.8 | 46.5 | 40.9 |

The rows overlap a little, since a system call can switch contexts. The rise of 23% has no single cause. Go's scheduler takes 1.1 µs,
and the guess that the shared queue's mutex matters was wrong: it takes 0.5 µs. The rest is spread evenly, as cache misses would be.
Starting a worker only after a poll with more than eight events, instead of one, gave 20,200-23,400 transactions per CPU-second against
18,800-22,700. That is inside the noise, and its effect on peak throughput needs an idle machine, so it was not kept.

## A convoy on the pool's mutex

32 PgBouncer processes reached 229,000 transactions/s. The gateway had 62,000 on 32 cores and 54,000 on four, and used only 4.5 cores. We first blamed the rule
that starts and ends workers. These are single runs of 3 s, in thousands of transactions a second; the unchanged build gave 55 to 71.

| Attempt | Rate | Per CPU-second |
|---|---|---|
| Start a worker at once; let workers poll for 30 or 200 µs before they end | 49, 54, 53 | 12.1-13.2 |
| Keep 16 or 32 workers waiting in `epoll_wait` | 58, 58 | 12.3-13.4 |
| **2,000, 20,000 (kept) and 200,000 attempts before blocking on the pool's and the poller's mutex** | 107, 113, 111 | 15.8-16.3 |
| The same for the mutexes of sockets and sessions too | 115 | 16.6 |
| A spin lock that never blocks | 114 | 15.0 |
| That, with the other mutexes spinning and workers started after 50 µs | 133 | 14.6 |

That polling added no CPU time was the clue. 23 workers counted as active, and a mutex profile had 77% of their waiting on the pool's mutex. The profile on eight
cores had missed it, because a blocked goroutine uses no CPU time.

**The doubling did not reproduce.** Three alternating runs each, before and after:

| Host | Before | After | Per CPU-second, before and after |
|---|---|---|---|
| Steady | 89, 87, 79 | 106, 79, 90 | 14.6-14.7; 15.0-16.7 |
| Contended | 39, 38, 45 | 60, 41, 53 | 12.5-13.1; 13.0-14.4 |
| Heavily contended | 35, 28, 26 | 19, 51, 39 | 11.4-12.3; 10.5-13.9 |

Only the 7% per CPU-second on the steady host lies outside the ranges. The convoy's cost is the time to wake a thread, which probably differs between hosts. The change
stays for that 7%, and because most of the other pairs favour it. A pool and an event queue for each worker would remove the sharing, and were not built.

## A login on a worker

The stress test once saw a login end without an error. A worker marked every connection with an event as running on it, even one
that was still logging in on its own goroutine. If that login queued for a permit at that moment, it suspended itself like a handler:
the client was disconnected, and the permit that it was granted later was never returned. Only a handler's run is marked now.

## Other paths

One client, first design, on a busy machine:

| Operation | Direct | Gateway |
|---|---|---|
| `SELECT 1` | 0.04 ms | 0.10-0.14 ms |
| `SET`, followed by the complete inspection | 0.04 ms | 3.1 ms |
| `SET`, reading back only the named settings (kept) | | 0.40-0.53 ms |
| `RESET`, which still needs the complete inspection | | 3.5-3.7 ms |
| `COPY` of 500 MB out, and of 300 MB in | 1.5 s, 2.1 s | 1.3 s, 1.5 s |
| Connect and `SELECT 1` | 19 ms | 10 ms |

## Third design: an event loop for each core

The gateway had 0.4 of the rate of 32 PgBouncer processes while most cores were idle. With 32 server connections the rate is 32 divided by the time
for which a transaction holds one, so the limit was latency, not CPU time. Half of the benchmark (16 cores, 16 server connections, 4,500 clients)
reproduces the ratio. There a PgBouncer process is preempted by its own backend in most transactions and rarely sleeps (10,000 involuntary and 1,400
voluntary switches a second): the pair shares a core, and no idle core must be woken. Workers that take any connection from one queue form no such pairs.

Each connection now belongs to one of `GOMAXPROCS` loops, and clients and server connections are balanced separately. The loop that releases a server
connection also runs the session that receives it. **The pool is still one queue under one mutex**, so its order, limit, pause and drain did not change.

32 cores, 9,000 clients, six alternating runs of 2 s. Thousands, median (range):

| Version | Transactions/s | Per CPU-second |
|---|---|---|
| One shared loop (6dc1972) | 98 (86-103) | 15.7 (15.4-16.3) |
| **32 loops (kept)** | 155 (121-162) | 17.2 (16.0-17.8) |
| 28 loops for servers and 4 for clients | 160 (139-162) | 18.5 (17.2-18.9) |
| 24 and 8 | 139 (133-145) | 16.6 (16.4-17.1) |
| 16 and 16 | 97 (88-99) | 13.6 (13.4-13.7) |
| 32 and 8, `GOMAXPROCS=48` | 160 (142-169) | 18.0 (16.7-18.3) |
| 32 PgBouncer processes | 199 (184-209) | 22.1 (20.7-22.5) |

Separate loops for clients equalled PgBouncer at half scale (14 and 2: 165-169 against 154-175), but that did not carry over to 32 cores. They also have a second
stable state: once the client loops saturate, the pool has free permits, so those loops must write to the servers too (16 and 1: 41-52). On four cores every split lost.

Other attempts, at half scale on a busy host, two or three alternating runs, in thousands of transactions a second:

| Attempt | Without | With | Result |
|---|---|---|---|
| Separate mutexes for a socket's reads and writes | 106-107 | 104-105 | The guess that loops wait for a preempted writer was wrong. |
| `runtime.LockOSThread` for each worker | 89-100 | 83-86 | Worse |
| A queue for each loop, so that a client and its server share a loop; no fairness | 83-85 | 72-85 | With 9,000 clients 82-91 against 97-98. Too little to give up arrival order. |
| `sync.Mutex` for the pool | 71-83 | 67-79 | The spinning mutex stays. |
| More loops than processors (18 on 8) | 176-194 | 44-49 | Each wake-up waits for the runtime to take a processor from a blocked thread. |

**A spare processor.** A worker keeps its processor in `epoll_wait`. With one or two busy loops and as many processors, timers and new goroutines were up to 19 ms late, which
each step of a cutover would pay. With `GOMAXPROCS` raised by one, they were at most 1.5 ms late.

The final build, with the spare processor, alternated with the shared loop in three runs of 4 s:

| Measure | One shared loop (6dc1972) | A loop for each core (4311640) |
|---|---|---|
| 32 cores, thousand transactions/s | 97.9, 102.3, 102.0 | 129.2, 153.6, 136.5 |
| 32 cores, thousand per CPU-second | 15.4, 15.7, 15.5 | 16.5, 17.3, 16.4 |
| One core, thousand per CPU-second | 23.5, 24.3, 25.8 | 22.9, 23.6, 22.6 |
| The same, of PgBouncer's in that run | 0.96, 0.84, 0.91 | 0.97, 0.88, 0.89 |
| Cores used at 1,000 and 10,000 transactions/s | 0.14, 0.65 | 0.31, 1.3 |

One core gains nothing. On four cores that ran nothing else, six series with several of these builds gave gains from 0 to 28%.

### The cost at low rates

Each message now wakes another thread, and the runtime's monitor thread polls at its fastest rate, because it takes a processor from some blocked loop all the time. Cores used, of 32:

| Transactions/s | One shared loop | 32 loops (kept) | 32 loops that park | 32 PgBouncer processes |
|---|---|---|---|---|
| 1,000 | 0.13-0.16 | 0.33-0.34 | 0.26-0.29 | |
| 10,000 | 0.69 | | 1.3-1.4 | 0.95-0.97 |

"Park" means that a loop whose last wait exceeded 1 ms waits in Go's own poller. It saved under a tenth of a core for 60 lines, and the prototype lost wake-ups: `EPOLL_CTL_MOD` does not
wake the waiters of a nested set whose entry is already on the ready list. It was dropped. Always waiting in Go's poller halved the peak rate (38-45 against 81-91).
Moving the connections to fewer loops at low rates would remove the cost, and was not built. A lower `GOMAXPROCS` does that statically.

### What limits it now

A profile at half scale has 27% of the time in user space, against 16% for PgBouncer. No function has over 2.2%; the first access to a session that another core
queued, the pool's mutex and the monitor thread (3.5%, mostly in the kernel) are the largest items. The loops also sleep in a third of the transactions, against an eighth, for a reason that was not found.

## A large message that stopped a loop

A session leaves its loop before it scans a message of over 128 KB, but it scans under its mutex. If the server was still answering an earlier
pipelined query, the server connection's handler waited for that mutex on its own loop. A query of 60 MB delayed another client by 1.25 s (one loop, one run).
The session now detaches that handler too, and the longest delay was 20 ms. Detaching whenever the mutex is contended would have charged ordinary transactions for it.

## The cutover's stall with one loop per core

`Cutover/local` alternated three times on ten cores, for 18 cutovers of each build. The median stall was 59 ms (46-71) at 6dc1972 and 56 ms (45-75) at 4311640.
An earlier series of the single loop had given 50 ms (37-79).
