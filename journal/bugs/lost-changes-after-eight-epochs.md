# `lost-changes` forgot a promotion after eight epochs

Found by the cutover tester, a model.

**Symptom.** The lost site returned after eight cutovers between the survivors. Its slot was dropped unread, and `lost-changes` knew no promotion.

**Cause.** The topology kept eight epoch starts, on the argument that no copy is more than one epoch behind. A lost site can be any number behind.

**Fix.** The starts of promotions are never trimmed.

**Cost.** About 150 bytes of topology for each shard and promotion.

**Test.** `TestPromotionOutlastsAnyNumberOfCutovers`.
