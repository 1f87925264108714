# A revoked node key impersonates its node to a client with an old endpoints file (open)

- **Found by** reading the documents. Reproduced with a TLS server that keeps a revoked key: the client connects to it, and makes its call.
- **Cause.** A client learns of a revocation only from its endpoints file, or from another node's status.
- **No fix within this design.** Take two runs of a new client with the same endpoints file, at the same time. In the first, nothing is revoked, and the client reaches only one node, which it must use, since any node takes any request.
  In the second, that node's key is revoked, and its thief runs the node's program on a copy of its disk and blocks the other nodes. Every byte that the client receives can be equal, so it accepts both or neither.
  Only a proof that the thief cannot renew tells them apart, and even that only once it has expired:

| Option | Obstacle |
| --- | --- |
| Short-lived certificates, or stapled OCSP | Both need the authority's key online, in every region that may be cut off. Today no node has it, so a stolen node cannot issue certificates. |
| Ask a second node before the first call | The thief answers as any node of the same host name. It also does nothing for `curl` or a released SDK. |

- **Test.** `TestRevokedCertificateIsRefused` has an assertion that is expected to fail.
