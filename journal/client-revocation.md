# Revoked certificates and clients

Nodes refused a revoked certificate, but clients did not, so a leaked key could collect their tokens.

| Option | Verdict |
| --- | --- |
| Short-lived certificates, or stapled OCSP | No: either needs the authority's key online, and an outage of that stops payments |
| A signed CRL | No: `revoke` runs without that key, and clients would still have to be given the file |
| **The list in the endpoints file, and in `GetStatus`** | Chosen. The SDK polls that already, and closes a socket whose certificate it learns to be revoked |
| **A node stops serving with its own revoked certificate** | Also chosen: it covers `curl`, though not a stolen key |

A client with an old file still trusts a stolen key until its first status from another node. A client only adds to its list, so no node can shorten it.
