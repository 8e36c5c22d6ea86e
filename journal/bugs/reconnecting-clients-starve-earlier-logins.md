# Reconnecting clients starved earlier logins

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** Of 100 workers that connect for each request, 82 got no login for 25 s.
- **Cause.** The newest login went first, and a worker that was just served was the newest again.
- **Fix.** Slots go to the newest and the oldest waiter in turn, so a login waits at most twice as long as in arrival order.
- **Test.** `TestLoginSlotAlternatesBetweenTheOldestAndTheNewestWaiter` in `internal/gateway`.
