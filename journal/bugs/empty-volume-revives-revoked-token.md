# A node on an empty volume accepted revoked tokens

**Found by** a model that did not write the code, on real processes. It showed at each of 30 restarts of a gateway with a read-only `cluster.json`.

**Cause.** The API authenticated against the installed file until a peer had sent the newer configuration.

**Fix.** A node that starts without stored state, as every gateway does, answers 503 until it has the same configuration as a peer that leads or can lead. Such a node cannot lead itself meanwhile, so two of them do not confirm each other.
A node with an intact disk needs no peer, so a cut-off region restarts as before. The status and the metrics still take a token of the file, since they show why a node reaches no peer, and have no data of the ledger.

An envelope flag for "my configuration is confirmed" was the other option. It would have needed the wire of version 7, and the existing `can_lead` implies it.

An empty disk records its first start only once the node's file has the confirmed configuration. Otherwise a kill in the 250 ms before that write would leave a disk that looks intact, beside the installed file.

**Tests.** `TestNodeOnAnEmptyVolumeIsCurrentOnlyWithItsPeersConfiguration`, `TestEmptyDiskCountsAsIntactOnlyOnceItsConfigurationIsStored` and `TestNodeWithoutStoredStateTrustsNoTokenOfItsFile`.

**Cost.** A gateway that restarts while its region has no leader takes no change of the configuration, so `token revoke` names it and exits with 1.
