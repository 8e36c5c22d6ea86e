# A dropped library kept one client's memory for another

- **Found by** the client tester, a model.
- **Symptom.** One block created, dropped and created the extension `isn`. A client that called `isn_weak(true)` in between
  made another client's invalid ISBN pass.
- **Cause.** The block's backend had not reported its statistics, so the check at the change of client saw no new library. It
  was not repeated while the second client kept that backend.
- **Fix.** A backend that has served two clients is checked before each transaction. A full reset each time would have been
  simpler, but would end `currval` for a lone client.
- **Limit.** The extension can still return during the second client's open transaction. Before version 18 no query lists a
  backend's libraries, and no catalog shows a function that was created and dropped.
- **Failed attempt.** Checking the fingerprint after each transaction too made the script pass. With the first client's call in a
  transaction block that outlasts the `DROP EXTENSION`, the invalid ISBN passed again. It would have cost a catalog query for every
  transaction and left the bug, so it was not adopted.
- **Cost.** One more round trip when a client receives the same shared backend twice in a row.
- **Test.** `TestLibraryThatIsCreatedAgainHasNoMemoryOfAnEarlierClient` in `internal/gateway`.
