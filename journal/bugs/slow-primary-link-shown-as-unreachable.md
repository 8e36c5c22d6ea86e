# Status called a primary behind a slow link unreachable

- **Found by** the tester of the known issues, a model.
- **Symptom.** With 1.5 s of delay each way, replication continued, but `status` showed the primary as `unreachable` and
  advised a promotion.
- **Cause.** A status call ends after 3 s. The verifier vouched for a replica whose report was late, but nothing vouched for the primary.
- **Fix.** The verifier now calls each replica every second while the primary seals checkpoints, even with nothing to release. A
  replica reports whether those calls keep arriving: within the last interval that it saw, plus 4 s. `status` then shows the
  primary as `streaming` with the verdict `pending`, and the slow link as the blocker.
- **Rejected.** A live log stream proves only a log store, which can be the mirror beside a frozen agent.
- **Cost.** A primary that has just been cut off looks slow for about 5 s. A replica of an earlier release is no witness.
- **Test.** `TestPrimaryBehindASlowLinkIsUnreachableOnlyOnceNoReplicaHearsFromIt` in `internal/observe/status`, and
  `TestContactLastsForTheObservedIntervalAndTheGracePeriod` in `internal/verify`.
