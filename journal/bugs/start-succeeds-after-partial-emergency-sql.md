# start reported a running migration after an incomplete emergency SQL

## Found by

The tester of the operator's tools, a model.

## How it showed

A view read `lagproof.position`, so the emergency SQL left schema `lagproof`. `start` then printed "The migration is
running", and nothing replicated.

## Cause

`start` took table `lagproof.fence` for the whole installation.

## Fix

It also refuses if the primary lacks publication `lagproof`, and warns if an agent of the primary does not answer.

## Cost and limits

An agent of an earlier release does not report the publication.

## Test

`TestRemovalFactsShowAnEmergencySQLThatLeftTheSchema` in `internal/schema`.
