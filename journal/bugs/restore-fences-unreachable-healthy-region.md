# A restore fences a healthy region whose API it cannot reach

- **Found by** a model that did not write the code, testing restores.
- **Symptom.** With wrong addresses of a running region, `restore` fenced it, and its last confirmed deposits were lost.
- **Cause.** Any failed call counted as a stopped node.
- **Fix.** The restore waits until every peer reports the region as unreachable, and fails after 12 s. A node that rejects the token counts as running. A region that is cut off from both the peers and the operator still cannot be told from a stopped one.
- **Cost.** Up to a few seconds, if the nodes have only just stopped.
- **Test.** `TestRestoreRefusesARegionThatItsPeersHear`.
