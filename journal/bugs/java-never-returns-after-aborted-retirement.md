# The Java client kept an outdated state of a region

Covers `java-never-returns-after-aborted-retirement` and `java-no-failover-with-idle-gateway`.

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After `retire-region --abort`, the client never returned home. And with gateways, it never left a draining region, so every hold timed out.
- **Cause.** Each link caches a status, and an idle one gets no message that outdates it. Only `closed` was polled, and one outdated link made the region available.
- **Fix.** A link polls every second while its status has any state other than open. A status that differs from another link's in that state makes the other link fetch its own.
- **Rejected.** Trusting the highest `configuration_version`: it would add a second source of the state, beside the health of the link that reported it.
- **Test.** `TestDrainingHomeRegion`, for all three clients.
- **Cost.** One status a second for each link to a region that is being added or retired.
