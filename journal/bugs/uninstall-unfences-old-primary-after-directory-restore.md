# Uninstall unfenced the old primary

Found by the operator tester, a model. Every node's data directory was restored from before a cutover. `uninstall` then removed
the old primary's fence, and both primaries accepted writes.

**Cause.** The command and the agents took the primary from the topology alone.

**Fix.** The fence in each database, after the known decisions are applied to it, must have the role that the topology gives that
site, and no later epoch. Otherwise the command refuses before it stops anything, and so does each agent. A primary that is held
because it lacks transactions is refused too.

**Cost.** After `force_decision` has contradicted the coordinator, the operator uses the emergency SQL instead of `uninstall`.

**Test.** `TestUninstallRefusesAFenceThatContradictsTheTopology` in `internal/schema`. Without the fix the agent removes
everything.
