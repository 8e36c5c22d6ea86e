# Finding rare races before CI does

CI failed several times, each time on another rare race. CPU load alone had reproduced few of them, so we tried two other
disturbances on the race-enabled test binaries, on 8 saturated cores.

| Disturbance | Method | Found |
|---|---|---|
| Stalled processes | SIGSTOP for 0.3 to 1.5 s, after a mean gap of 0.25 to 2 s, to the test process, all its descendants or a random part of them | One slow test |
| Delayed goroutines | A `go build -overlay` of the standard library sleeps for 0.5 to 128 ms in `Mutex.Lock`, `Mutex.Unlock`, `select`, and reads and writes of descriptors. It picks one call in 16, and then spares that call stack for 40 times the delay | Two product faults, and both slow tests |

A stall stops every goroutine of a process together, so it keeps their order. The limit for each call stack makes a rare path as
likely to be delayed as a hot one. The product faults are in [log-store-takeover.md](log-store-takeover.md).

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
The cause of the delay is open. Other packages took twice as long, and both delays ended within 2 s of each other, which suggests the host. The reviewer's
alternative, a TCP stall from capture's fixed receive buffer, is untested.
