# A restore to a recovery target waits for the operator

## Problem

The roll-forward undid a point-in-time restore, and so repeated the mistake that the restore was meant to escape.

## Detection

The history file of a timeline has PostgreSQL's untranslated reason for each switch. Any reason but `no recovery target specified`, from the
timeline of the restored anchor on, is a target. The settings `recovery_target*` were rejected as evidence: tools remove them after the
recovery, and a leftover value would stop a later failover. A disk snapshot leaves no evidence, so it is still rolled forward.

## What a kept restore records

The replicas' quarantine was not enough. A row that was inserted after the target and removed by the mistake exists on no copy, and neither
does a change that no replica had applied. So the log store saves the abandoned part of the log in the primary's `lagproof.lost_change`.

| Location | Assessment |
|---|---|
| A table of the primary | Chosen. The standby has it, and `uninstall` and the emergency SQL already protect that table. It delays the reopening in proportion to the changes. |
| The log's segments | No delay, but they are on one or two disks that no removal checks. Not built. |
