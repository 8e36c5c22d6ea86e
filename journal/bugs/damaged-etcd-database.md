# A damaged etcd database was served, or ended its node at each start

Two known limits, which the tester of the known issues, a model, reproduced.

**Symptom.** After a restart of all members, one changed byte made `status` name the wrong primary, and the next update spread it.
A zeroed page made one member panic at each start, and the others waited for it.

**Cause.** bbolt has checksums only in its header, and the check before a start read nothing else.

**Fix.** The topology's value includes a checksum, which every read verifies. Each record has one under a second key, so that earlier
releases still read it. Before a start, a member reads every entry, verifies these, and treats a panic of bbolt as corruption. It then
ranks last and copies the data of the others.

**Cost.** One read of the database at each start. A value that an earlier release wrote has no checksum; the topology gains one at its next update.
As `coordinator.md` found, this walk misses some damage to page headers, at which etcd can still panic.

**Test.** `TestMemberWithADamagedDatabaseIsReplacedByTheOthers`.
