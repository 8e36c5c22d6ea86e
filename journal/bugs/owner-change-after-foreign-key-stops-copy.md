# A new owner after a deferred foreign key stopped the initial copy

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

During the initial copy, a role added a foreign key that the partial rows violated, and the table then got another
owner. The copy never finished: "must be owner of table". The deferral of foreign keys had introduced this.

## Cause

The deferred statement runs as its author, who had lost the privileges by then.

## Fix

`OWNER TO` or `REVOKE` on either table or its schema, and any `DROP OWNED`, first runs the deferred statement. A table
that violates the key is emptied and loaded again. Running the statement as lagproof's role was not chosen, because the
validation can call the application's casts. The new owner can lack `REFERENCES`.

## Cost and limits

The referencing table can be loaded once more for each such foreign key.

## Test

`TestDeferredForeignKeyPrecedesTheStatementsThatWouldInvalidateIt` in `internal/schema`.
