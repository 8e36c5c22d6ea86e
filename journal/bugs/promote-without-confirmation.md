# `promote` needed no confirmation if the other survivors had to resync

Found by the cutover tester, a model.

**Symptom.** With both other survivors in an older generation, `promote` exited with 0 without `--allow-unverified`. The target lacked a
row, and the resync removed it from the two sites that had it.

**Cause.** The refusal required a survivor that had failed the comparison. Sites that must resync were never compared, so there was none.

**Fix.** A promotion without a confirming site is refused, and each site that must resync is listed as unconfirmed.

**Cost.** A migration of two sites always needs `--allow-unverified`, as the runbook already said.

**Test.** `TestPromotionWithoutAComparableSurvivorNeedsConsent`.
