# A view made a read endpoint writable

- **Found by** a developer, a model, who wrote a script for what an earlier fix had left.
- **Symptom.** A view's function reset `transaction_read_only`, and `nextval` then advanced the primary's sequence. A `DO`
  block could do the same.
- **Cause.** The gateway looked only at calls by name, and at `set_config` in a block.
- **Fix.** It [follows relations](cutover-loses-seed-set-through-view.md), and scans blocks and the constant strings of
  `EXECUTE`.
- **Limit.** PostgreSQL 15 neither refuses nor reports the reset, so SQL that computes that statement can still do it.
- **Test.** `TestViewOrBlockCannotMakeAReadEndpointWritable` in `internal/gateway`.
