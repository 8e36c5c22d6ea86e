# An unreadable `_revocations.json` made healthy coordinators erase their data

Found by the reviewer of the latest changes, a model.

**Symptom.** With an incomplete file and a link break, members deleted their etcd data. When all three did, the audit log was gone.

**Cause.** A peer that could not check a certificate answered 403. etcd takes that status for its own removal and stops, and the member
discarded its data at every stop.

**Fix.** The answer is 401. A member whose etcd stops keeps its data and goes through an ordinary start, which discards it only after a
quorum has answered. That also covers a 403 from an earlier release.

**Cost.** None.

**Tests.** `TestMemberKeepsItsDataIfOnlyAPeerClaimsItsRemoval`; `TestPeerPortRequiresClientCertificate` now expects 401.
