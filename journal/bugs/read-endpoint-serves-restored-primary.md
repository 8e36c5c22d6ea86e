# A read endpoint served a restored primary's old rows

Found by the tester of the core, a model, also with a history checker.

**Symptom.** While a restored primary was fenced, its site's read endpoint returned the backup's rows, whatever `max_staleness` and
`min_position` demanded.

**Cause.** The endpoint assumed that a primary has every write. The wait for the confirmation ends when the fence is held, and a read
route checks no epoch.

**Fix.** Each observation of a primary also reads its confirmation and its fence's mode. Reads wait, and fail after `gateway.read_timeout`,
while it is unconfirmed or held.

**Cost.** One more query for each shared observation of a primary.

**Test.** `TestReadEndpointServesNoPrimaryThatIsBeingRolledForward` in `internal/gateway`.
