# A forwarded local min_position was ignored

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** A read ignored a position that a function had passed to a local `set_config`.
- **Cause.** The scan of a body ignored local assignments whose name is no constant.
- **Fix.** After such a function, a read endpoint asks the server for the requirement before the next query.
- **Cost.** One round trip for that query.
- **Test.** `TestLocalPositionThatAFunctionForwardsIsChecked` in `internal/gateway`.
