# The manual promised a mismatch for each row of an accepted loss

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `loss_accepted` on a primary that was restored from a dump, rows of the lost transactions were in the replicas'
  quarantine without a `repair`. In a repetition with one replica, a lost insert was a mismatch with a `preserved` copy. A lost
  update and a lost delete were undone at once, and the updated row was in the quarantine.
- **Cause.** A resync overwrites each row that the gap wrote, and the restore of a dump writes every row. The log store's message says so.
- **Fix.** The manual now says so too. The behavior stays, because the operator has accepted the loss and the quarantine keeps the rows.
