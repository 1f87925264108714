# `cluster wait` named a healthy node while another region's node was silent

Covers `cluster-wait-blames-healthy-node`.

- **Found by** a model that did not write the code, testing the fix of `replaced-region-never-reconnects`, which caused it. No release has it.
- **Symptom.** With a node of `eu` paused, `cluster wait --region us --timeout 3s` failed with `us-1 does not answer`.
- **Cause.** The relay of the memberships waited again for the node that the connection had just found silent, so the health check began after the timeout.
- **Fix.** The relay omits the nodes that did not answer the last read of the configurations.
- **Test.** `TestRelayOmitsTheNodesThatHaveJustNotAnswered`.
- **Cost.** A node that recovers between the two steps gets the memberships from the next `cluster wait`.
