# The TypeScript client did not own its sockets

Covers `typescript-close-leaves-sockets-open` and `typescript-feed-stalls-on-slow-link`.

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** While a node was paused, a closed client kept its process alive, and an open one gained two descriptors every 4 s. A page whose transfer took over 3.3 s never arrived.
- **Cause.** grpc-js exposes no socket. Its `close` leaves a pending TCP or TLS handshake open, and the client could not see that a response was still arriving, so it counted that as silence.
- **Fix.** `sockets.ts` registers a resolver whose address has an `AbortSignal`, which grpc-js passes to `net.connect`. It also wraps the credentials' connector, to read each socket's received bytes. Any byte during a unary response ends the silence.
- **Rejected.** The connector alone gets a socket only after the TCP handshake, so a lost machine would still keep the process alive.
- **Tests.** `sockets.test.ts`. They also fail if a later grpc-js changes either mechanism, since both use its `experimental` interfaces.
- **Cost.** `net.connect` now looks the name up, instead of grpc-js. Neither TypeScript nor Java reduces the page size after a timeout, as Go does: such a call ends as unavailable.
