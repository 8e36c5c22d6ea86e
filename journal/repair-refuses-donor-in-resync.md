# Repair refused a donor that was still in its resync (open)

- **Found by** `TestResyncAcceptsOnlyWhatAWriteInTheGapExplains/losesIndex=true`, once, on a loaded machine.
- **Symptom.** `repair --from cloud-b` restored 370 rows and refused 186 with "the donor has missed part of the log". Nothing was overwritten.
- **Cause.** Not established. `blockerDonorInResync` applies if the donor's difference is from a resync and another replica's is not, although
  all three replicas had missed the same gap here.
- **Fix.** None. The test is unchanged, so it can fail again.
