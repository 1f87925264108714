# Metrics, continuous checks and the console

Measurements are from a 32-core machine that other work shared, three runs each.

## Request histograms on the stream path

A node spends a few microseconds per streamed payment, so a histogram that costs 0.2 µs would be visible.
`go test ./internal/node/server -run xxx -bench ObserveCompletions`:

| Option | ns per operation |
| --- | --- |
| Prometheus `HistogramVec`, label lookup and a clock read per operation | 171, 195, 186 |
| Own atomic buckets, one clock read per group of results, no two neighbours alike | 49, 55, 48 |
| The same, in runs of 16 equal observations | 4.9, 4.7, 4.7 |

The operations of a batch share a start time, and those of one Raft entry complete together, so the sender adds a whole
run at once. The Prometheus client has no weighted observation, which is why the histogram is hand-written; it is still
exported through the client. The work is on the stream's sender goroutine, not on the event loop.

## Comparing replicas

| Option | Cost | Finds a damaged row in memory |
| --- | --- | --- |
| Hash all accounts at an agreed index | Must be one step, since the table changes with the next entry. At the 80 ns per account measured below, 80 ms per million. Not built. | Yes |
| A running digest, updated with every posting | Work per posting on the hot path, and a hook in every path that loads or folds rows. Not built. | Only if the digest is recomputed from the rows |
| The encoded state and a rotating window of rows (chosen) | 195, 206, 208 µs per replica and second, for 2,560 accounts of a million (`BenchmarkComputeFingerprint`) | Yes, within one rotation |

The encoded state holds the running hashes of all streams, so a difference in history shows within a second. Only damage
to an idle row waits for its window. The entry whose cut crosses a whole second is the same on all replicas, so the
comparison needs no log entry and no request. A mismatch stays until its own window matches again: with the usual 10 s
lifetime of an alarm, it would have been visible for 10 s per rotation. The idempotency index is not compared.

## The console's view of the cluster

A browser cannot call every node without CORS and a looser content security policy. Carrying reports over the peer
transport would put monitoring into the deterministic core, and would hide the far side of a partition in `dev`, which
is what a newcomer wants to see. So the serving node calls the others' HTTP ports with the viewer's token.

`dev` prints a secret for one run instead of the API token, in a URL fragment, and only to a terminal. A cookie was
rejected because browsers send it to every port of the host.

## Found by the first end-to-end test with client TLS

The SDK chose plaintext for every loopback address, so it could not reach a TLS node through a tunnel. It now follows
the scheme of the node's HTTP URL.

## The continuous checks at b49466a

| Check | Runs | Covers |
| --- | --- | --- |
| Conservation | On the node that leads a region's coordinator, once a minute. After a long audit it pauses for 100 times that duration, up to 20 minutes. | In one snapshot, each currency's balances on the shards' leaders sum to its net external inflow. |
| Replica comparison | On every replica of every shard, about once a second, at the same Raft index | The shard's replicated state, the running hash of its history, and a window of 512 accounts per owner region. The window rotates: a shard with 100,000 accounts of its largest owner is covered in about 200 s. |
