# A resumed coordinator removed a lag peak from the history

Found by the operator tester, a model. The plot showed a peak of 6 s, and lost it when a paused coordinator returned.

**Cause.** The dashboard showed the history of one node, the one that knew the most values, and counted its pause as known.

**Fix.** It merges the histories of all nodes that answer, and keeps the largest lag. Interleaving the samples was rejected, because those of
an isolated node would cut every line into dots.

**Test.** `TestHistoryHasThePeaksOfEveryNodeAndMarksUnsampledIntervals`.
