# A client read from a node of another region that had taken a removed node's address

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** With an outdated endpoints file, `account get --region us` showed a balance without a deposit that `us` had confirmed, and valid cursors got final errors.
- **Cause.** Nothing compared a node's region with the client's. The token and the authority are the same in all regions.
- **Fix.** The SDK sends `Expected-Region` with every call and stream. A node of another region answers `UNAVAILABLE`, so the client treats the address as dead. A name that is no region of the cluster is ignored,
  since an endpoints file with such a label worked before.
- **Regression** (sdk-non-ascii-region-label-fails, found by a model that tested the fix). A label such as `Zürich` is invalid as gRPC metadata, so every call timed out. The SDK now sends only a valid name.
- **Limits.** It needs this release on both sides. Other clients must send the header themselves. `CallNode`, which administration uses for one address, sends no region.
- **Test.** `TestNodeOfAnotherRegionServesNoCall`.
