# Behind a load balancer, the clients stayed on a node whose disk had failed

Covers `sdk-stays-on-failed-node-behind-load-balancer` and `java-typescript-stay-on-failed-node-behind-load-balancer`.

- **Found by** a model that did not write the code, testing the clients.
- **Symptom.** Every call timed out with "the node's storage has failed", while the region took payments and the load balancer would have chosen a healthy node.
- **Cause.** Such a node answers probes, and only gateways set `not_serving`, so the stream counted as working. The Go SDK also ignored `not_serving` behind a single address, and so stayed on a draining gateway.
- **Fix.** On a stream with `Accept-Not-Serving: true`, every node sets `not_serving` while it has no working storage or knows no leader. The Go SDK then seeks a new connection, as after silence, and takes it once a serving node has answered.
  TypeScript replaces a load balancer's connection after 3 s of `not_serving`, since all eight can reach the failed node before the health check notices. A unary call that is unavailable causes a probe, so a client that only reads the feed moves too.
- **Rejected.** A failed `GetStatus` as the signal: an HTTP/2 proxy gives that call to another node than the stream's. Setting `not_serving` without the header: the released SDK probes only gateways, so with failover regions its writes
  without an ID would wait for ever after an outage of all replicas.
- **Test.** `TestFailedDiskBehindLoadBalancer`, for all three clients.
- **Cost.** One header, which earlier nodes ignore. After an outage of all leaders, a client with failover regions can take up to 1 s to notice the recovery before it mints an ID, as it does with gateways.
  While no node serves, a client behind a load balancer makes up to 2 handshakes a second in Go, and 8 in 3 s in TypeScript.
