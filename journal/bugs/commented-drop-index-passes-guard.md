# A comment hid the concurrent drop of a replica identity

## Found by

The tester of the restore fixes, a model.

## How it showed

`DROP INDEX CONCURRENTLY /* obsolete */ name` passed the guard, and the application's updates failed meanwhile.

## Cause

The guard matched a pattern against the raw text.

## Fix

A text with a comment is first reduced to its tokens, by the lexer that capture uses.

## Cost and limits

A name in the form `U&"..."` with an escape still passes.

## Test

`TestCommentDoesNotHideTheConcurrentDropOfAReplicaIdentity` in `internal/schema`.
