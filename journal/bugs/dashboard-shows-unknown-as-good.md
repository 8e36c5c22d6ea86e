# The dashboard showed green above an incident, and unknown clients as 0

Found by the dashboard tester, a model. "Safe to cut over" stayed for 3 s above an open incident, and a paused gateway's
16 clients were counted as 0, also by `status`.

**Cause.** The incidents are fetched faster than the overview, and did not affect the header. The count summed only the
gateways that answered.

**Fix.** An open incident withdraws the green at once. The status counts the silent gateways, and both views then say
"unknown" or "at least".

**Cost.** None.

**Test.** `TestDashboardShowsNoFalseState` in `test/e2e`, and `TestClientsOfASilentGatewayAreUnknown` in
`internal/observe/status`.
