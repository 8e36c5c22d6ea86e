# A gateway read a deposed primary that had no synchronous standby

- **Found by** a developer, a model, who wrote a script for what an earlier fix had left.
- **Symptom.** A gateway without a route to the promoted standby returned a row 8 s after its update had been acknowledged.
- **Cause.** Such a primary shows no sign of the promotion, and the gateway had no other source.
- **Fix.** While a host of the copy is unreachable, the gateway asks the other gateways every second which server they use. A
  gateway reports only a server that answers at that moment, so restarting the gateways still makes them forget an abandoned
  one. Without a synchronous standby it also asks the copy's agent, which connects to each host for that request.
- **Limit.** Stale reads last until that answer. A gateway that reaches neither the standby nor such a node cannot tell a
  promotion from a stopped standby; only a synchronous standby gives that evidence. Refusing reads there would make
  every stop of an asynchronous standby an outage of such a gateway.
- **Cost.** One request a second between each pair of gateways while a standby is down, and one from each
  gateway to the agent, which costs a login.
- **Test.** `TestGatewayWithoutARouteToThePromotedStandbyLearnsOfItFromAnother` and `TestGatewayWithoutARouteToThePromotedStandbyLearnsOfItFromTheAgent` in `internal/gateway`.
