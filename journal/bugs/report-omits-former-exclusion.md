# A signed report omitted an exclusion

Found by the operator tester, a model. `schema.exclude` was edited after `start`. A report on an earlier position then said
"Excluded nothing" about a table whose target had 0 of 100 rows.

**Cause.** The report took the list from the current configuration, which only `check` compared with the installed one.

**Fix.** The primary's agent compares the two on each connection that emits checkpoints, and needs such a connection to give
evidence. With an edited list it therefore gives neither verdicts nor reports, and names the entry. Printing the installed list
instead would have been wrong for positions that were verified under a longer one.

The servers and acceptances in a report on an earlier position are still the current ones.

**Cost.** A report on a stored position needs the primary's database.

**Test.** `TestChangedExclusionsGiveNoReport` in `test/e2e`. Without the fix a report is printed. The first version of the test
expected the earlier match to survive a kill of the agent, but the latest ledger entries can be lost and then read as pending.
