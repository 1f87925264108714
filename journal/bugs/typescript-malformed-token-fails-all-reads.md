# One malformed token failed every later read of a client

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After `mergeConsistencyToken("undefined")`, every read of the TypeScript client was invalid.
- **Cause.** It took any word for an element of format 1. A node rejects that without `rejected_token`, so the client removed nothing. Java and TypeScript also accepted fields out of range, such as shard 4 of 4, and TypeScript any number of elements.
- **Fix.** Both check what a node checks: the version, size and CRC of format 1, and the range of each field of format 2. A merge into the TypeScript client's token is limited to 64 regions and restores.
- **Tests.** The conformance step "tokens", and "merged tokens cannot exceed what a request may have".
- **Cost.** A few comparisons for each parsed element.
