# Routes and load balancers in every client

## Problem

The Java and TypeScript clients had one primary and a standby, and compared their `load_percent` and `stall_percent`. [Routes](gateway-routes.md) gain more, and need no policy in a client. Neither client had run behind a load balancer.

## Routes

Both hash the account with a library's XXH64: lz4-java's and xxhash-wasm. That left no user of `stall_percent`, of the rule that hid a quota's stalls from it, or of the stall term in `load_percent`, so they were deleted.
`load_percent` stays, since the Go SDK sends no early repeat to a saturated gateway.

A gateway's metrics cannot tell which client sent a call. So `TestGatewayRoutes` gives each client a relay per gateway, and compares each operation's gateway with that client's last routes and the server's hash.

- The Java client took the gateways' names only from a status that listed their addresses, so it would have ignored the routes behind a relay or a tunnel.
- The test found that the Go SDK with `DisableLeaderRouting` refreshed its routes for ever after its first call.

These are two runs on three cores of a shared machine, so the times are rough. What the routes gain these clients on separate machines was not measured.

| Event | The three clients |
| --- | --- |
| A gateway is paused, and killed 100 ms later | Its calls took up to 141 to 295 ms, and the others up to 54 to 118 ms. |
| One of two gateways is frozen for 40 of every 100 ms | At least three of four clients had left it after 4.7 to 6.0 s, in the one run that was timed. |

## Load balancers

`TestBehindProxies` has round robin over two gateways, without health checks. The table has the slowest payment during a pause of either, in seconds: one run before each fix, and one after all. There, none took over 0.17 s after a reload or a kill.

| Proxy | TypeScript, before | Now | Go, before | Now | Java, now |
| --- | --- | --- | --- | --- | --- |
| HAProxy, TCP | 11.6 | 0.52 | 0.25 | 0.25 | 0.82 |
| HAProxy, HTTP/2 | 3.4 | 1.35 | 12.0 | 0.35 | 0.58 |
| nginx, TCP | 7.4 | 0.60 | 0.26 | 3.3 | 0.66 |
| nginx, HTTP/2 | No valid run | 0.51 | 11.1 | 0.41 | 0.69 |

- **The TypeScript client had one stream per address,** so each connection to the paused node cost it 3 to 4 s. A single address now takes eight entries of its ranking, until a status shows that it is a node's.
- **A read of the feed failed for 30 s in TypeScript.** The client asked for one status after each failed attempt, which under round robin over two gives every retry the same node. Behind a proxy it no longer asks.
- **The Java client could stop connecting for 33 s,** once four connections to its single address were unanswered. It now replaces one of those after 3 s.
- **Wrong guess: nginx has no health checks unless they are configured.** It avoided the restarted gateway, so the pause of the other stopped the three clients for 10, 20 and over 30 s. `max_fails=0` ended that, and is now in the manual.
- **The Go SDK probed a new connection with one stream, and opened another for its calls,** which an HTTP/2 proxy gave to the paused node. It now keeps the probe's stream.
  In TCP mode it took 3.3 s once before and once after that change, and otherwise 0.26 s at most. That was not investigated.
