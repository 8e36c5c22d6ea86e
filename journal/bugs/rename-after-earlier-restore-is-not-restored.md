# A second roll-forward did not repeat a rename

Found by the tester of the latest restore fixes, a model.

**Symptom.** After one roll-forward, a new backup, a rename and a second roll-forward, the role had its old name.

**Cause.** The primary rewrote its record of the roles only when a property changed. The new backup's record thus had the restore ID
from before the first restore, and OIDs are compared only within one restore ID.

**Fix.** A changed restore ID rewrites the record with the same version, so that a late replica can still supply its changes. A change
of only the OIDs gives a new version.

**Test.** `TestRestoredPrimaryRepeatsARenameAfterAnEarlierRestore` in `internal/schema`.
