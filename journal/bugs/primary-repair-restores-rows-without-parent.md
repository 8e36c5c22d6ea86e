# A repair of the primary restores rows without their parent

**Found by.** The tester of the repair fixes, a model.

**How it showed.** The primary lost invoices and their lines, and the application deleted a customer. The repair rejected that
customer's invoice but restored its lines, which violated a validated foreign key.

**Cause.** A regression of [the fix for foreign key cycles](lost-rows-in-foreign-key-cycle.md), which counted a parent that was
still to be restored.

**Fix.** Only a stored parent counts.

**Cost.** The repair again refuses lost rows in a cycle of several tables.

**Test.** `TestRepairOfThePrimaryRestoresOnlyCurrentRows`.
