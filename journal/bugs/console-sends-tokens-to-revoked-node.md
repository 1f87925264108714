# An open console keeps sending tokens to a revoked node

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** 40 s after `certificate revoke`, the node still received each console user's token, also new ones.
- **Cause.** Only the handshake checked the certificate, and polling kept the connection alive.
- **Fix.** A revocation replaces the HTTP client that collects reports.
- **Test.** `TestRevokedCertificateEndsTheReuseOfReportConnections`.
