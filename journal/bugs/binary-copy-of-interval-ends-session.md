# A binary COPY of an interval ended the session

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** After a cutover, a binary `COPY TO` ended with 08007 at an interval whose number of days equalled a changed type ID.
- **Cause.** The gateway read the first 12 of its 16 bytes as an empty array.
- **Fix.** A value counts as an array or a record only if all of it parses as one.
- **Limit.** COPY names no types, so a value with exactly the bytes of such an array still ends the session. From reading, one is a
  `timetz` of midnight whose offset in seconds is a changed ID.
- **Test.** `TestBinaryCopyNeverSendsTheTargetsTypeIDs` in `internal/gateway`.
