# A node on an empty volume accepted revoked tokens

**Found by** a model that did not write the code, on real processes. It showed at each of 30 restarts of a gateway with a read-only `cluster.json`.

**Cause.** The API authenticated against the installed file until a peer had sent the newer configuration.

**Fix.** A node that starts without stored state, as every gateway does, answers 503 until it has the same configuration as a leader of its region.
A node with an intact disk needs no peer, so a cut-off region restarts as before. The status and the metrics still take a token of the file, since they show why a node reaches no peer, and have no data of the ledger.

The first fix took any peer that could lead. A second model, which tested it, found outdated-witness-confirms-revoked-token: a witness that was paused during `token revoke`, which waits for none, confirmed the old file.
A leader exchanges its configuration with a majority.

An empty disk records its first start only once the node's file has the confirmed configuration. Otherwise a kill in the 250 ms before that write would leave a disk that looks intact, beside the installed file.

**Tests.** `TestNodeOnAnEmptyVolumeIsCurrentOnlyWithItsPeersConfiguration`, `TestEmptyDiskCountsAsIntactOnlyOnceItsConfigurationIsStored` and `TestNodeWithoutStoredStateTrustsNoTokenOfItsFile`. `TestGatewayIsReplacedUnderLoad` now waits for `/readyz` before its read through a restarted gateway.

**Cost.** A gateway or an empty node that starts while its region has no leader takes no change of the configuration, so `token revoke` names it and exits with 1. One whose file conflicts with the cluster's, as by an edited zone, stays at 503, with an alarm.
