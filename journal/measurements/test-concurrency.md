# How many tests run at once

## Two copy tests that failed in a full run

With 4 packages of 32 parallel tests each, beside other work, two tests of `internal/replica` failed once.

`TestKeylessTableIsLoadedInPageRangesUnderWritesAndARestart` did not finish its copy within 90 s. The copy must outpace a
writer, under the race detector, and its rounds took over 5 s instead of 0.4 s. Run side by side on a busy machine, the test took
24 to 36 s at fe3df62 and 20 to 38 s afterwards, so the copy has not become slower. The packages have many more tests now, and
starvation is the likely cause; it was not reproduced. The test is unchanged. `make test` now runs 10 tests of a package at once, and
its package timeouts rose to 15 and 25 minutes with the number of tests.

A later attempt to reproduce it pinned the test and its servers to one core. It passed in 29 and 41 s alone, in 65 s beside two busy
loops and in 119 s beside five, and in 14 to 16 s unpinned at a load average of 125. Its time is about 20 CPU-seconds divided by its
share of a core, so the copy does not fall progressively behind the writer. No fault of the product was found.

`TestDDLOnAPartlyLoadedTable` expected a table to be loaded again because its new foreign key referenced an empty table. If the
statement committed during a round, the donor refused the altered table, the round went on to the referenced one, and the key was
rightly valid without a reload. The test now pauses the copy around its statements. Its assertions are unchanged. Each case also
runs without the pause, and then leaves open only whether the table is reloaded.

## Eight cores

The suite was written on 32 cores. On 8 cores and 32 GiB it failed, and no test has been moved out of it.

| Stage | At once | Minutes | Failures |
|---|---|---|---|
| Packages | 4 packages of 10 tests | Under 6 | [A closed session held its locks](../bugs/closed-session-holds-locks.md). |
| | 2 of 6, beside other work | 11 | None |
| | **2 of 8** | 10 | None |
| End to end | 4 clusters, beside compilers | 33 | An agent panicked on a full disk at SIGTERM; fixed. |
| | **3 clusters** | 25 | Three tests with races of their own |
| Other cluster tests | **One package** | 5 | None |
| Known bugs | **4 scripts** | 8 | None |

I expected starvation, but each failure had a cause of its own. The test of warming had 1,024 buffers, and failed once in 18 runs. I infer that the catalog pages which a cutover
reads evicted its tables; with 4,096 buffers it passed 18 of 18, which is weak evidence. One test read `status` once where it had to wait. The third created a view that it took for
uncaptured, and had passed only while the verdict was still pending.
