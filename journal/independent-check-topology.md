# Independent check of topology changes

`scripts/independent-check/topology.sh` records and checks gateways, the hub, session reads, splits, region changes and payee slices.
