# The manual's reload of a table exhausted the primary's sequence

Found by the tester of the operator's tools, a model. Reloading a table from a replica's dump, as
`docs/repair.md` advised, set the primary's sequence to its maximum.

**Cause.** A replica's sequences are stopped, and `pg_dump` copies their values.

**Fix.** The manual advises `\copy`, and says why. The stopped values in a dump remain a known issue.

**Test.** None; only the manual changed. `replica_shows_altered_sequences.sh` shows the cause.
