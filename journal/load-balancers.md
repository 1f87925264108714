# Behind load balancers, and in containers

## A silent node behind a proxy

Behind HAProxy in HTTP/2 mode, 150 of 150 deposits failed in the 25 s after one node was paused. To tell a slow link from a silent node, the SDK had counted every byte
on the socket as activity, and the proxy acknowledges each request with a `WINDOW_UPDATE`.

| Option | Outcome |
| --- | --- |
| Count only `DATA` frames | Rejected on reading the code: a proxy balances each request, so other nodes' responses to unary calls would hide the silence. |
| A connection of its own for the stream | Rejected: it doubles the connections of a gateway, and behind a TCP proxy the stream's probes would say nothing about the unary calls. |
| Count only `DATA` of requests that preceded the probe | Chosen. Only those can be ahead of its answer, and HTTP/2 numbers requests in order. It takes a scan of the frame headers above TLS. |

Three more faults of this kind came from reading the code:

- After a `GOAWAY`, as in a reload, the stream stays on the old socket, and the SDK reset only the new one. It now resets all.
- Results of the stream counted as the transfer of a unary response, so a read at the paused node never timed out. Now some response must have begun.
  A node that dies in the middle of one still holds that call until its deadline, while the stream is busy.
- With a single address there is no other node, so the SDK waited 3.2 s for its reset. Resetting after 200 ms would make every stall of a node cost all its clients
  a handshake and a repeat, and would never finish a slow upload. The SDK instead probes a second connection, and changes only if that answers first. Each change doubles the
  wait for the next within 12 s. It never does this at an address that it knows to be a node's.

The slowest of 100 deposits a second, in ms, beside 100 reads of the feed a second. Each cell has two runs of `TestClientLeavesADeadNodeBehindAProxy`, without health checks, on a heavily loaded machine.
The faulty node has the stream, and may also lead the shard. An HTTP/2 proxy may give the new stream the same node again. No call failed.

| Proxy | Pause | Reload | Pause after the reload | Kill |
| --- | --- | --- | --- | --- |
| HAProxy 2.6, TCP | 241, 250 | 11, 22 | 339, 341 | 173, 175 |
| HAProxy 2.6, HTTP/2 | 327, 542 | 14, 23 | 539, 1,068 | 158, 187 |
| nginx 1.22, TCP | 242, 256 | 15, 27 | 358, 340 | 38, 63 |
| nginx 1.22, HTTP/2 | 521, 799 | 169, 117 | 986, 463 | 131, 238 |

## Names

A dial had 3 s, lookup included, and a resolver asks its second server after 5 s. So no connection was ever made. The 3 s now start after the lookup, and that deposit takes 5.0 s.
A cache of addresses would save those 5 s on a reconnection, and was not built. Nodes were left as they are: their dials overlap, and Go shares one lookup among them.

Certificates lacked a TCP load balancer's address. The SDK could have accepted any certificate of the cluster's authority, but a stolen key would then pass for every node, and
no other client would gain. So the certificates name the load balancers. The list lies beside the authority's key, since only the commands that issue certificates need it.

## A read-only configuration

A node stores each change in `cluster.json`, so `token revoke` failed where that is read-only.

| Option | Outcome |
| --- | --- |
| Keep changes in memory | Rejected: a restart of all nodes would undo a revocation. |
| Always use the data directory | Rejected: the revocations would be lost with a disk, also where that is needless. |
| A copy in the data directory, only if the file cannot be replaced | Chosen. |

A changed file counts as an edit of a running node, also at a start. Container platforms restart a node to change its files, and a stopped node would otherwise adopt an outdated one.

## A memory limit

The collector lets the heap grow by a tenth of itself and of the 768 MiB ballast, whatever the limit. It now also stays below 90% of the cgroup's limit. This is the peak resident size of the
busiest of three nodes, in MiB, during an import of 300,000 accounts. The limit was a file that the node read, and the kernel did not enforce it. Each is a single run on a loaded machine.

| Limit | Before | Now |
| --- | --- | --- |
| 180 MiB | 200, in 2.6 s | 160, in 3.7 s; at a later commit 172, in 4.0 s |
| 256 MiB | 202, in 3.1 s | 208, in 3.8 s |
| 512 MiB | 200, in 4.5 s | 201, in 4.1 s |

With 80%, the first case took 146 MiB and 33 s, since the collector ran constantly.

## The Go SDK's timeouts

The [retries](../docs/clients.md#retries) end at the context's deadline, if it has one. A read also leaves a node that is not ready while another is. The transfer of a large response is neither silence nor part of an attempt's 2 s.
Behind a [load balancer](../docs/deployment.md#load-balancers), it opens a second connection after those 200 ms, and changes to that if it answers first. A unary read that an HTTP/2 proxy
sends to a silent node is repeated after 3 s, and an audit waits for its deadline. A new connection has 3 s after the lookup of its name.
