# An edit of a stopped node's file deletes the last admin token

- **Found by** a model that did not write the code, testing access.
- **Symptom.** The deletion spread at the node's start, and no command worked any more.
- **Cause.** A node that starts has no previous file. It must also accept one without an admin token, which a merge of two revocations can leave.
- **Fix.** From cluster version 5, a node writes `has_permanent_admin` into the file, and does not start if the tokens contradict that. Before version 5 the file can have no new field, and the operator adds a token as [the manual](../../docs/security.md#tokens) describes.
- **Test.** `TestStoppedNodeRejectsTheDeletionOfItsLastAdminToken`.
