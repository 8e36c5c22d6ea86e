# A gateway served a primary before its confirmation

- **Found by** the tester of the core, a model. That reads did not wait was already known.
- **Symptom.** If the log store was more than 3 s late, clients read a restored primary's old rows and drew its old sequence
  values. A transaction that read before the roll-forward and wrote after it stored 10 instead of 1010.
- **Cause.** The gateway gave up its wait for the confirmation after 3 s, and relied on the fence, which refuses only writes.
- **Fix.** It opens no client connection to a primary that is not confirmed.
- **Cost.** After a start of the server, reads through a gateway also wait for a log store, and fail with 57P03 after
  `gateway.queue_timeout`. `confirm_start` needs a direct connection.
- **Test.** `TestUnconfirmedPrimaryServesNoClient` in `internal/gateway`.
