# Repair refused a donor that had the same row as a consistent replica

- **Found by** `TestResyncAcceptsOnlyWhatAWriteInTheGapExplains/losesIndex=true`, once, on a loaded machine.
- **Symptom.** `repair --from cloud-b` restored 370 rows and refused 186 with "the donor has missed part of the log". Nothing was overwritten.
- **Cause.** The agent's log shows that it found those 186 damaged rows just before the gap, was killed, and restored their mismatches from its
  backup. The refusal implies that another replica had been compared by then and `cloud-b` had not. A difference keeps the `IsResync` of its first comparison,
  so that replica counted as the better donor, although both had missed the same gap and had the same rows.
- **Fix.** A consistent replica displaces the donor only if its version of the row differs from the donor's.
- **Test.** `TestPolicyChoosesTargetsAndBlockers`, case "donor in a resync with the version of a consistent replica". The end-to-end test is unchanged.
