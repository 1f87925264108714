# Fault injection in the dev cluster

## Problem

Convergence and borrowing depend on round trips and on how a link fails. A real partition is silent, and a node that is
told of it by a closed socket passes tests that it would fail in production. The emulation must need no root, stay outside
the nodes' code, and leave the machine's cores to the nodes.

## Options

| Option | Result |
| --- | --- |
| `tc netem` and network namespaces | Not built. Real TCP behaviour, but Linux only, and it needs privileges. |
| Delay and drop inside the transport | Not built. It puts fault code in the production binary's data path and skips its socket handling. |
| TCP proxies in the `dev` process | Chosen: one listener per (source region, target node), so the proxy knows the link without reading the TLS bytes. |

A proxy cannot drop bytes from a stream, so it reproduces what TCP turns loss and partitions into: stalls. A closed side's
socket is released at once, while its close waits in the queue. A connection whose client gives up during a partition never
reaches its target.

## CPU of the proxy

The proxy ran alone in one process, and a driver in another sent one message per connection every 5 ms for 3 s, at 80 ms one
way. Three runs each on a shared 32-core virtual machine whose load average moved between 6 and 24. The first four rows were run
alternately, and then the last two. "Excess" is the median one-way delay above 80 ms.

| Delivery | GOMAXPROCS | 180 × 1 kB (36,000 messages/s): cores | Excess, ms | 40 × 50 kB (400 MB/s): cores | Excess, ms |
| --- | --- | --- | --- | --- | --- |
| exact | 32 | 4.03 to 4.20 | 0.8 to 2.2 | 1.28 to 2.14 | 1.5 to 1.9 |
| 1 ms grid | 32 | 4.00 to 4.16 | 1.8 to 2.2 | 1.43 to 1.95 | 2.1 to 2.7 |
| exact | 2 | 1.36 to 1.51 | 1.1 to 1.5 | 0.69 to 0.81 | 1.3 to 1.9 |
| 1 ms grid | 2 | 1.42 to 1.49 | 1.8 to 2.0 | 0.66 to 0.77 | 1.8 to 2.4 |
| exact | 1 | 0.95 to 0.98 | 2.7 to 3.5 | 0.56 to 0.70 | 1.4 to 1.9 |
| **exact** | **4** | 1.51 to 1.92 | 0.8 to 2.0 | 0.76 to 0.99 | 0.7 to 1.3 |

The wrong guess was that rounding delivery times up to a common 1 ms grid would save wake-ups. It saved no CPU and added
about 0.7 ms, so it was removed. What mattered was the thread count: at 36,000 messages/s, 32 threads made 30,000 to 60,000
voluntary context switches per second and 4 made 7,000 to 14,000. One thread saturates and two come close, so `dev` uses four.
The cost follows messages, not bytes: about 45 µs per message on this machine.

## Memory during a partition

With one of five regions isolated, stand-in nodes redialled every 200 ms with a 2 s timeout, which keeps 1,280 connections
pending. Sampled every 15 s for one minute, `dev` held a constant 1,394 file descriptors.

| First read buffer of a connection | Resident memory |
| --- | --- |
| A pooled 128 KiB block | 355 MB |
| **8 KiB, then pooled blocks** | 69 to 70 MB |

## Other choices

- **Free ports.** Binding port 0 and passing the number on is a race, and an ephemeral port can be given to an outgoing
  connection while its node is down. A cluster instead takes blocks of 100 ports below the ephemeral range, and claims each by
  listening on its first port, so the kernel arbitrates between clusters.
- **Formatting once.** `dev.json` is synced as unformatted, the disks are formatted, and it is synced as formatted before any
  node runs. Only the unformatted state permits deleting or formatting a disk.
- **The directory lock** is inherited by the nodes, so a new `dev` cannot start while nodes of a killed one are still exiting.
- **Control channel.** Loopback TCP with a secret in a 0600 file, since a Unix socket's path is limited to about 100 bytes.

## What the proxies emulate

| | Behaviour |
| --- | --- |
| Connecting | The first bytes arrive after one and a half round trips, as after a TCP handshake. `connect` itself returns at once. |
| Loss | Drawn per 1448 bytes. It stalls the stream for one round trip, or for 200 ms more if the stream was idle. Repeated loss backs off, up to 2 s. |
| Partition | No byte, close or reset crosses a blocked direction. Held bytes arrive one delay after the heal. |
| UDP | A datagram and one reply are delayed, and dropped by loss or a partition |
| Buffers | 16 MiB per connection and direction, and 256 KiB while blocked; then the sender blocks |

They do not emulate congestion control, so a lossy link keeps more throughput than a real one, nor TCP's back-off after
a partition, so an old connection resumes sooner. Traffic inside a region bypasses them.

Measured in three runs on a shared 32-core AMD EPYC virtual machine, with one message per connection every 5 ms. The CPU
includes the senders and receivers.

```sh
GOMAXPROCS=4 go test ./internal/testtools/devcluster/wan -run '^$' -bench . -benchtime 1000x -count 3
```

| Load | MB/s | Cores | One-way delay above the configured one, p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 connection, 200 B | 0.04 | 0.12 to 0.15 | 0.7 ms | 1.4 to 2.7 ms |
| 180 connections, 1 kB | 35 | 2.1 to 2.3 | 1.1 to 1.3 ms | 3.6 to 4.4 ms |
| 40 connections, 50 kB | 393 | 1.0 to 1.1 | 0.7 to 0.8 ms | 1.8 to 1.9 ms |
