# The emergency SQL failed on a restored dump

Found by the operator tester, a model. On a restored dump the script altered a sequence or a TOAST index, stopped, and
left the database fenced.

**Cause.** `lagproof.replica_identity` named its tables by OID, which a restore changes.

**Fix.** The agent keeps each table's name and the OID of its fence trigger in the row. A row whose OIDs are not of this
database is linked again by name. Only a table that still has the installed identity is altered. A `regclass` column was
rejected: it would fail the restore of a dump that excludes the table.

**Cost.** One more query in each refresh of the schema status. A dump of an earlier release, or one taken within a
refresh of a table's creation or renaming, lacks the name, so that table keeps lagproof's identity.

**Test.** `TestEmergencySQLRestoresTheIdentitiesOfARestoredDump` in `internal/schema`.
