# Sparse streams to a gateway

## Problem

On 120 one-core machines, 200 SDK clients per region had a local p50 of 20 to 22 ms, and 200 unary clients 17 to 18.5 ms. A gateway was 59% busy at 3,100 requests/s on streams, and at 3,500 unary ones.
With [routes](gateway-routes.md), a stream carries about 42 requests/s, one per 24 ms. The rules of the pace were made for busy streams, and counted every wait from the stream's last message.

## Method

A `dev` cluster of two regions, with four gateways, TLS and `GOMAXPROCS=1`. The gateways' pace was fixed at 5.6 ms, which is that of 59%. `bench` ran `retail` in one region, with 24 clients of 170 requests/s each.
Segments are those of `ss -ti` on the gateways' client sockets over 7 s, probes and route polls included. CPU time and wake-ups (voluntary context switches) are the whole processes', per request.

**The machine had a load average of over 100.** Segment counts repeat within 0.03. CPU times of one build varied by 13%, so they show no difference, and the latencies' tails are noise. A row with one figure had one run.

## Result

Each row adds one change to the one above.

| Client | Data in | Bare ACKs in | Out | Segments | Gateway: µs, wake-ups | Client: µs, wake-ups | A write's `client` p50, ms | Read p50, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unary, by `bench`'s own HTTP/2 client | 0.99 | 0.24 | 0.79 | 2.01 | 97, 1.03 | 79, 0.91 | 0.50 | 31 |
| SDK before | 0.89 | 0.29 | 0.88 | 2.06 | 98, 1.03 | 103, 0.70 | 0.69 | 27 |
| The pace allows bursts of four messages | 0.92 | 0.27 | 0.86 | 2.05 | 91, 1.00 | 98, 0.69 | 0.51 | 30 |
| A default read waits from its own start, for 6 paces | 0.66 | 0.36 | 0.77 | 1.80 | 84, 1.02 | 95, 0.76 | 0.50 | 45 |
| Its result waits from its completion, for 3 paces | 0.67, 0.66 | 0.34 | 0.75, 0.74 | 1.76, 1.73 | 86, 1.00 | 89, 0.75 | 0.52 | 46 |
| `TCP_QUICKACK` is cleared after each write | 0.67, 0.66 | 0.27 | 0.75 | 1.68, 1.68 | 93 and 82, 0.98 | 96 and 91, 0.72 | 0.52 | 47 |

- **The stream sent more responses than unary calls.** A unary read's response waited up to 34 ms. On a stream it waited until 17 ms after the last message, which had mostly passed.
- **A write waited for the pace** whenever any message had left in the last 5.6 ms, which saved 0.03 segments. Now the pace bounds the mean rate, and the SDK's writes wait as long as the generator's unary ones.
- **The client is the better place for a read to wait.** A read that joins a write's message often joins its answer too.
- **Linux stops delaying acknowledgements** after a pause of 40 ms, which is frequent at this rate.

The price is 20 ms more for a default read on a loaded gateway. A sequential caller's reads, session reads and payment lookups now wait for no write, and their results and those of cross-region writes are sent at once. Session reads [later had to wait too](session-reads.md#a-loaded-gateway).

## Thousands of clients

A region should also serve 2,000 clients. Their streams carry 4.5 requests/s each, so a read finds no write to join. The one-core model ran the busiest region's load, with seed 1, or seeds 1 and 2:

```sh
escrowsim --workload peak --regions 1 --accounts 40000 --single-core --charge-cpu --faults= --duration 10s --warm-up 6s --skip-verification \
  --shards 4 --nodes 12 --rate 18000 --gateways 17 --clients 2000
```

| `on_time_share` | 17 gateways | 21 | 24 | 28 | 34 |
| --- | --- | --- | --- | --- | --- |
| 200 clients | 0.996, 0.998 | | | | |
| 500 | 0.978 | 0.990 | | | |
| 1,000 | 0.264 | | 0.962 | 0.973 | |
| 2,000 | **0.001, 0.044** | 0.877 | 0.932, 0.938 | 0.947, 0.953 | 0.941 |
| 2,000, with handshakes that cost nothing | 0.229 | | | 1.000 | |

So the gateways that serve 200 clients are overloaded by 1,000, which send a third more messages, and the sizing rule now depends on the number of clients. With enough gateways, the rest is lost to handshakes: changes of the
routes opened 2,250 connections in that run, at 3 ms each. The model takes a handshake at once, where a node [admits it last](connection-overload.md#handshakes), so it may overstate that. No real machine has had 2,000 clients.

## What remains

- Not built: a stream without its two goroutines. The gateway's CPU time and wake-ups equal those of unary calls already.
- The monitor's tick is 5% of the client's profile, and was kept. grpc-go's writer and reader are 37%. The unary generator does not use grpc-go, so the generators do not compare.
- A stream's `reply` stage can include the packets of streams that were answered earlier in the same turn, whereas unary responses are all timed before the first write. This is from the code, and was not measured.
- The Java and TypeScript clients have the bursts and the gateway's change, which were not measured with them. Their reads wait as before.
- Whether 18% fewer segments close the gap needs the one-core machines.
