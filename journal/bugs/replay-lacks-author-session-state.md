# SESSION_USER and FROM CURRENT replayed with the applier's values

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

`CREATE POLICY ... TO SESSION_USER` named lagproof's role on the replicas, and `SET work_mem FROM CURRENT` stored their
default. Both blocked cutover.

## Cause

A marker had only the author's current role and a fixed list of settings.

## Fix

Capture replaces `SESSION_USER` by its name where it specifies a role, and adds each setting that a `FROM CURRENT`
clause of the client's query names.

## Cost and limits

A `FROM CURRENT` clause in a statement that a function builds is still missed.

## Test

`TestReplayUsesTheAuthorsSessionUserAndSettings` in `internal/schema`.
