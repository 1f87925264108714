# After a restore, a running gateway issued tokens that counted as lost

**Found by** a model that did not write the code, which restored a region of a dev cluster with gateways. Every later write through a gateway got a consistency token that reads rejected with `token_lost`.
Page tokens of a gateway were rejected by the other nodes, and theirs by the gateway.

**Cause.** A server took the restore count of its own region from the configuration at its start, since a restore fences every other kind of node. The simulator replaces its converter at each change of the configuration, so it could not show that.

**Fix.** A gateway takes the count, and the history's ID, from the running configuration.

**Tests.** `TestOnlyAGatewayIssuesTokensOfALaterRestoreOfItsRegion`, `TestRunningGatewayFollowsARestore`.
