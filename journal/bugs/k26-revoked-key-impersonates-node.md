# A revoked node key impersonates its node to a client with an old endpoints file (open)

- **Found by** reading the documents. Reproduced with a TLS server that keeps a revoked key: the client connects to it, and makes its call.
- **Cause.** A client learns of a revocation only from its endpoints file, or from another node's status.
- **No fix within this design.** Whoever redirects a client to the stolen key can also block the other nodes. The client then sees exactly what it saw before the revocation with those nodes down, when it had to accept that
  certificate. Only a proof that expires can tell the two apart:

| Option | Obstacle |
| --- | --- |
| Short-lived certificates, or stapled OCSP | Both need the authority's key online, in every region that may be cut off. Today no node has it, so a stolen node cannot issue certificates. |
| Ask a second node before the first call | The thief answers as any node of the same host name. It also does nothing for `curl` or a released SDK. |

- **Test.** `TestRevokedCertificateIsRefused` has an assertion that is expected to fail.
