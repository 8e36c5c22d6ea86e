# `force_decision` failed if the application audited DDL

Found by the cutover tester, a model.

**Symptom.** The emergency SQL failed with a refusal of the fence, which stayed closed.

**Cause.** The function's DDL fired the application's event trigger, which inserted a row. The nodes' sessions suppress such triggers.

**Fix.** `force_decision` sets `session_replication_role` for its transaction too.

**Test.** `TestForcedDecisionFiresNoEventTriggerOfTheApplication`.
