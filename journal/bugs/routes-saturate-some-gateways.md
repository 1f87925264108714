# The routes saturate some gateways while others have capacity

- **Found by** porting the tests of the SDK's [gateway sets](../gateway-sets.md), which the [routes](../gateway-routes.md) replaced, to a model of the weights. The sets passed the first case, with under 85%. No real cluster has been run in these states.

| Case | Mean demand | Highest demand on a gateway | Cause |
| --- | --- | --- | --- |
| One of four shards has 75% of the requests, with 12 gateways | 50% | 146% | A meter cannot see work above 100%, and no weight exceeds twice the median. |
| All 16 gateways are 90% busy | 90% | 107% | The loop's gain is the work share over 0.08. With a delay of 1.5 s, the weights oscillate from about 80%. With 1 s they do not at 90%. |

- **Effect.** Requests at those gateways are late or get a retryable error. No answer is wrong.
- **Fix.** Gateways report their requests per shard, and the shards divide the line by those rates instead of equally. The scale of the costs grows with the mean work above 56%, which limits the gain to 7.
  A cost that rises steeply near saturation would have raised the gain.
- **Related.** With a `lostShareFactor` of 5, eight healthy gateways had 102% while eight that lost 25% were idle. With 2.5 they have 83%.
- **Test.** `TestNoGatewayIsSaturatedWhileOthersHaveCapacity` failed before.
