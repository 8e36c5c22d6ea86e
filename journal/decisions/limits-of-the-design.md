# Six faults that remain by design

Found by the tester of the recorded limits, a model. Each has a script in `test/knownbugs/testdata/limits`.

**A destroyed site loses its unreplicated writes.** The job requires writing through a break of every link. A write that is
acknowledged during such a break exists only at that site, so no protocol can keep it if the site is then destroyed. Waiting for
another region would keep it, and would freeze the application in each break.

**An isolated old primary accepts writes after `promote`** (two scripts: direct, and through its gateway). From inside, a site
cannot tell a break in which it must keep writing from one in which it was replaced. A lease would freeze every longer break and
still lose the writes before it expired. `promote` therefore asks the operator to attest that no client reaches the old site.
The driver also [tests again](../bugs/promotion-commits-after-primary-returned.md) just before the commit. Neither script changes by that,
because their old primary stays cut off.

**A source that is cut off after its vote stays closed.** The coordinator may have committed, and the source cannot learn it.
Reopening could give two primaries. The window can shrink, but one side must always act on a message that can be lost.

**Storage damage after a row's last read** (two scripts: a cutover onto it, and an update that carries it along). A proof can
cover only what was read, and the next instant can damage it. Data checksums turn both cases into errors. Without them, the
page holds no second record of a row, and the WAL of an update has only the new version, so nothing distinguishes damage that
an update carried along from a value that the application wrote.

A blocker for a target without checksums was built and tried, and not kept. It refused the cutover by name. After the
acceptance the damaged row became the primary's exactly as before, and it does nothing for damage on the primary. `initdb`
leaves checksums off before version 18, so it would also have refused an ordinary cutover, and the rollback to any such
source, until an operator accepted it. Enabling them needs the server stopped. The manual recommends them.
