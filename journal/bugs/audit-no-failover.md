# `audit` stays on a node that is cut off from its region

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** A third of the audits failed after 30 s, and blamed a healthy node.
- **Cause.** That node answers probes and holds each request until its deadline, and an audit has one attempt.
- **Fix.** While a unary attempt waits, the client asks the node for its status every 200 ms, and moves on if it is not ready and another is. A model that did not write the fix then found that asking only the next node kept the audit inside a cut-off zone (`audit-stays-in-isolated-zone`). A shorter attempt would restart audits that are merely long.
- **Test.** `TestAuditLeavesNodesThatAreCutOffFromTheirRegion`.
