# Chained transactions ignored max_staleness

Found by the tester of recorded histories, a model. A client that ended each transaction with `COMMIT AND CHAIN` read a
cut-off replica without limit.

## Cause

The server never reported an idle session, so the session never took a new permit.

## Fix

After any statement that ends a transaction, the next one that can take a snapshot [is
checked](pipelined-reads-ignore-max-staleness.md). A query string that continues after such a statement is checked as a
whole.

## Cost

No round trip while the shared observation meets the requirement.

## Test

`TestEveryTransactionOfAReadEndpointIsChecked` in `internal/gateway`.
