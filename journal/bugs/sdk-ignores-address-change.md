# The SDK never follows a node's new address

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** After all nodes had moved by the documented steps, every call failed.
- **Cause.** Discovery compared only names.
- **Fix.** A node whose listed address once was the client's, and has changed, is added again. The old entry serves until it stops answering and the new one does. A first version dropped it at its first silence, which a model that did not write the fix found (`sdk-drops-node-before-move`).
- **Test.** `TestClientFollowsNewAddressesOfAllNodes`.
