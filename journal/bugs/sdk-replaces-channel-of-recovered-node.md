# The Go SDK replaced its connection to a node that served again

- **Found by** two end-to-end tests of `replay`, whose counts were wrong in the full checks. The fix of [sdk-stays-on-failed-node-behind-load-balancer](sdk-stays-on-failed-node-behind-load-balancer.md) caused it. No release has it.
- **Symptom.** Just after a restore, the SDK aborted and resent its calls, so `replay` [counted lost writes as skipped](replay-counts-resent-write-as-skipped.md). With 40 clusters on 12 cores, the test failed in 3 of 40 runs.
- **Cause.** While no node served, the SDK probed new connections to each address. The first answer after the election replaced the old connection, although that led to the same node.
- **Wrong guess.** The resends were first blamed on the loaded machine, and one test was loosened. It has its exact counts again.
- **Fix.** Before the replacement, the SDK probes the old connection, and keeps it if its node serves. No count was wrong in 40 further runs.
- **Test.** `TestNodeThatServesAgainKeepsItsCalls`.
- **Cost.** Behind a load balancer, leaving a node that is not serving takes one more silence timeout, 200 ms by default.
