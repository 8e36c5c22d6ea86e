# A row that was restored from one replica outvoted the primary

- **Found by** the tester of the schema fixes, a model.
- **Symptom.** The primary lost a page of a table without a key, which then got a volatile default. After `repair --from cloud-a`, the other replicas
  had 319 to 328 of 400 rows, under a mismatch that named the primary. It happened in about half of the runs.
- **Cause.** Each replica has its own value in the new column, so only the donor has a restored row. If the other two were compared before the donor,
  the donor's difference from before the repair was still recorded. All three then seemed to differ and two agreed, which made the primary the outlier until all
  copies matched. The commit that was suspected has no part in this.
- **Fix.** The primary is not outvoted while a later comparison shows that it has received the version of a replica whose difference is still recorded.
  That replica's next comparison decides.
- **Test.** `TestRowRestoredFromOneReplicaDoesNotOutvoteThePrimary`.
