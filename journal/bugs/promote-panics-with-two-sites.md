# `promote` panicked if the lost site had the only coordinator

Found by a tester of the operator's tools, a model.

**Symptom.** In the README's layout, the new primary's server was lost after a cutover. Promoting the intact old site ended with an index out of range.

**Cause.** A promotion removes the lost site, and the coordinator's members were those of the remaining sites: none.

**Fix.** If no remaining site has a coordinator node, those of the lost site stay members and drive the attempt. Such a node has answered, so only its site's database is lost.

**Test.** `TestOnlyMemberStaysAfterAPromotionRemovesItsSite`.
