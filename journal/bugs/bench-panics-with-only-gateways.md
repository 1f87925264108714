# `bench` panicked if the endpoints file listed only gateways

**Found by** a model that did not write the code, behind a load balancer.

**Cause.** The table of the worst nodes took the maximum of the nodes that are no gateways, of which there were none.

**Fix.** The report omits that table. **Test.** `TestReportOfOnlyGatewaysListsNoWorstNodes`. **Cost.** None.
