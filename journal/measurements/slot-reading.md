# Reading a slot quickly

## Problem

One walsender decodes for a whole shard, and each replica's hasher has another. With an ordinary reader it delivered
38,000 one-row transactions a second, or 96,000 changes a second in ten-row transactions: less than the 120,000 that
one log must carry. The walsender calls `send` for each message. While the TCP window is open, each call becomes a
packet, and on loopback the sender also pays for the receiving side of the stack.

The ceiling is decoding without those calls, which one unbounded SQL call approximates: 244,000 and 517,000 changes/s.

## Result

`go test ./internal/capture -run '^$' -bench SlotReading -benchtime 1x`, PostgreSQL 15, inserts, loopback, an otherwise
idle 32-vCPU EPYC. Thousands of changes a second: median (range) of three runs.

| Reader | 1 row of 200 B | 10 rows of 200 B | 1 row of 19 KB |
|---|---|---|---|
| Streaming, no pacing | 38 (33-39) | 96 (82-98) | 14 (12-17) |
| Streaming, 1 ms between small reads | 45 (35-98) | 101 (94-104) | 18 (15-19) |
| Streaming, adaptive interval (chosen) | 116 (116-120) | 254 (247-260) | 14 (13-16) |
| SQL, 50,000 messages a call | 119 (105-122) | 286 (263-296) | 16 (12-17) |
| SQL, the whole backlog in one call | 244 (238-245) | 517 (512-547) | 17 (15-17) |

Pacing alone gains 3.1 and 2.7 times on narrow rows, and nothing on wide ones.

## What did not work

These were single runs on a busy machine, so the count of TCP segments (`TCP_INFO`) was the more reliable signal. The
backlog had 480,000 messages.

| Attempt | Segments | Thousand changes/s |
|---|---|---|
| 1 ms interval, as first designed | 235,000 | 99 |
| 5 ms | 320,000 | 83 |
| 10 ms | 83,000 | 148 |
| 10 ms, fixed 128 KiB receive buffer | 11,000 | 255 |
| 1 ms with `SO_RCVLOWAT` or `TCP_QUICKACK=0` | not counted | 100 to 120 |

The first guess was that wake-ups of the reader were the cost, so that any sleep would do. They are not. The gain comes
only when the window closes and the kernel starts to append to one buffer. With an autotuned receive buffer and 1 ms
that happened in some runs and not in others, which explains the range of 35 to 98 above. 10 ms with 128 KiB was then
enough for ten-row transactions but not for one-row ones (33,000/s), whose small messages take longer than that to fill
the window. Receive buffers of 8 to 32 KiB worked with shorter intervals, but would cap throughput on any real network.

## Choice

The interval is half the walsender's own lag (its send time minus the commit time, both on the server's clock), between
1 and 50 ms, with a burst of 16 undelayed reads. An idle stream gains no latency, and a backlog gets long intervals. A
gap between send times shows that the walsender blocked on a full buffer, and shortens the interval. The receive buffer
is fixed only if connecting took under 2 ms.

Batched SQL is as fast as streaming here, but the benchmark flatters it. It uses `get_binary_changes`, which consumes
changes before they are durable; a safe reader needs `peek` and then `advance`, and so reads the WAL twice. Every call
also decodes again from `restart_lsn`, which trails by 15 to 30 s of WAL, and the benchmark's whole backlog is shorter
than that. The unbounded call is twice as fast but returns nothing until it ends, so applying cannot overlap it, and it
writes the backlog to the primary's temporary files. Both stay in `benchmark_test.go` for comparison.

What limits the stage now is the walsender's one core, of which about half goes to the streaming protocol's work for
each message and WAL record.

## A replica's slot

Eight concurrent apply transactions of 10,000 rows keep about 30 MB in the reorder buffer, so each change has left the
processor's cache by its commit. With a small `logical_decoding_work_mem` the server streams them while they are still
cached. Walsender CPU seconds for 950,000 such updates, two alternating runs on a busy machine:

| Setting | Runs |
|---|---|
| 256 MB | 5.3, 5.6 |
| 64 MB, the default | 5.7, 6.3 |
| 4 MB | 7.3, 6.7 |
| 1 MB | 3.8, 4.4, 4.8, 4.9 |
| 256 kB (chosen) | 4.1, 4.2 |
| 64 kB | 4.6, 4.2 |

That is 30% less, but only 10% in a whole drain on an idle machine, probably because its cache is less contended. For 19 KB rows the
walsender used no more CPU, but the reader took 2.4 s against 1.3 to 1.9 s for 19,000 rows, because it spools them; apply is
slower still. The primary keeps its own setting: many small open transactions would each get a spool file.

Spooling put replay and hashing on the goroutine that reads the socket, and the walsender then waited for it 18% of the
time. With a queue of four batches between them, in a build with other changes, it waited 4%. [parallel-decoding.md](../decisions/parallel-decoding.md) continues from here.
