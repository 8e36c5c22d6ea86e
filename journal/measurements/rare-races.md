# Finding rare races before CI does

CI failed several times, each time on another rare race. CPU load alone had reproduced few of them, so we tried two other
disturbances on the race-enabled test binaries, on 8 saturated cores.

| Disturbance | Method | Found |
|---|---|---|
| Stalled processes | SIGSTOP for 0.3 to 1.5 s, after a mean gap of 0.25 to 2 s, to the test process, all its descendants or a random part of them | One slow test |
| Delayed goroutines | A `go build -overlay` of the standard library sleeps for 0.5 to 128 ms in `Mutex.Lock`, `Mutex.Unlock`, `select`, and reads and writes of descriptors. It picks one call in 16, and then spares that call stack for 40 times the delay | Two product faults, and both slow tests |

A stall stops every goroutine of a process together, so it keeps their order. The limit for each call stack makes a rare path as
likely to be delayed as a hot one. The product faults are in [log-store-takeover.md](../decisions/log-store-takeover.md).

| Test | Cause | Change |
|---|---|---|
| `TestCasesDuringCopy` | One timeout of 90 s covered about 20 rounds, and the test needs 30 s of CPU. `pg_dump` spent 8 s on 1,200 column defaults | The table has no defaults, which was not enough alone. The timeout applies to each step of progress |
| `TestCopyConvergesUnderRandomWritesAndRestarts` | Slow rounds let the fixed write rate move most keys before they were read again. About 400 of 460 rows stayed queued | The writer stays within 200 transactions of the target. With delayed goroutines, 8 of 9 runs failed before and 0 of 9 after |

## A lint failure without a race

`make lint` once reported two findings in a checkout that no longer existed. golangci-lint keys its cache by file content, stores absolute paths, and
reads `nolint` directives from those paths afterwards. Running CI in a temporary clone and deleting it therefore broke the next checkout with the same files.
A cache inside the checkout would fail in the same way once the checkout is moved, so the cache directory is named after the checkout's path. A new path costs 14-24 s.

## Two sessions drop one slot

`uninstall` once failed with SQLSTATE 57P01. A session holds a slot while it drops it, and the nodes drop their own slots at the same stop, after
terminating the holder. Terminating only walsenders would leave a blocked creation of a slot in place, so `uninstall` now reconnects and retries.

## A pooled session takes a connection that is about to close

At a failover the gateway closed the old server's connections one at a time, and an idle session that reacted to the first close could
receive another and end with 08006. The test failed once in CI and in none of 240 repetitions. With 100 ms between the closes it failed in
7 of 48, and in 0 of 48 once all were marked obsolete before the first close.

## Two recovery tests assumed a current mirror

In one CI run two tests needed 41 s and 17 s to capture 20,000 and 5,000 rows, and the leaders continued without their mirrors. Two tests then removed
the leader's log or started the stale store first, which is another case than the one they assert. They now require equal stores, and wait for that only if a leader logged a stale mirror.
We suspected a TCP stall from capture's fixed receive buffer, and later the disk. The next section has the cause.

## The race detector stalls a virtual machine

CI then ran package `changelog` in 103 s instead of 22 s, and one test reached its timeout. We saw 53 s locally, with 532 s in the
kernel. For each allocation over 64 KiB, the race detector maps new shadow memory. A read faults the zero page in, the following write copies it,
and the kernel then interrupts every core of the process to flush its TLB. That waits for each virtual CPU that the host has descheduled.

`GORACE=clear_shadow_mmap_threshold=1073741824` makes the detector overwrite the shadow memory instead. These runs alternate.

| Package | Setting | Seconds | In the kernel | Interrupts between cores | Peak memory |
|---|---|---|---|---|---|
| `changelog`, quiet host | Default | 22, 23 | 139, 151 | 11.3, 10.7 million | 1.5 GB |
| | Threshold | 21, 21 | 72, 78 | 0.3, 0.3 million | 1.4 GB |
| `replica`, busy host | Default | 119 | 1,197 | 15.5 million | 2.4 GB |
| | Threshold | 50 | 365 | 2.6 million | 2.2 GB |

The same CI run failed a test that expects a chunk from a standby. The donor waits only 100 ms for a standby's replay and then
reads the primary, which is correct, so five such tests depended on the machine's speed. They now pass the donor timeouts of 10 s.
