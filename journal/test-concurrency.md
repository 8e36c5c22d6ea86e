# Two copy tests that failed in a full run

With 4 packages of 32 parallel tests each, beside other work, two tests of `internal/replica` failed once.

`TestKeylessTableIsLoadedInPageRangesUnderWritesAndARestart` did not finish its copy within 90 s. The copy must outpace a
writer, under the race detector, and its rounds took over 5 s instead of 0.4 s. Run side by side on a busy machine, the test took
24 to 36 s at fe3df62 and 20 to 38 s afterwards, so the copy has not become slower. The packages have many more tests now, and
starvation is the likely cause; it was not reproduced. The test is unchanged. `make test` now runs 10 tests of a package at once.

`TestDDLOnAPartlyLoadedTable` expected a table to be loaded again because its new foreign key referenced an empty table. If the
statement committed during a round, the donor refused the altered table, the round went on to the referenced one, and the key was
rightly valid without a reload. The test now pauses the copy around its statements. Its assertions are unchanged.
