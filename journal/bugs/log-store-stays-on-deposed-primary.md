# Log stores stayed on a deposed primary

Found by the tester of the known bugs, a model.

**Symptom.** The standby was promoted while the old server kept running. Gateways followed it, but their writes reached
no replica.

**Cause.** Agents and log stores took the first host that was not in recovery, and kept their connections.

**Fix.** Each polls every host of its copy. When one is the primary of a later timeline of the same system, the process
closes its sockets to the older one and refuses that run of the server. This also shortens a failover from a silent
primary, whose successor now needs the log store's confirmation.

**Cost.** One more connection from each agent and log store to each server, with four queries a second. A node that
starts while the promoted server is down cannot know of it.

**Test.** `TestStoresLeaveADeposedPrimaryThatStillRuns`.
