# Requests that wait in the sockets

**The rule below was [removed](#why-it-was-removed).** Its code is in `f56a73a1`, and the figures named "before" are the current ones.

## Problem

At twice its capacity in HTTP/2 requests, a slow one-core node fell to zero goodput until after the overload ([connection-overload.md](connection-overload.md)).
In those seconds it rejected nothing either: it executed every request that it read, over 2.5 s after the request was sent.

Admission goes by the latency of completed writes, from when they were read, and changes its limit every 200 ms. But a saturated node reads in turns, and at twice its capacity each turn is twice as long as the last.
So the queue was in the sockets, where nothing measured it, and the limit had only a few turns in which to fall.

## Options

| How to find a request's age | Result |
| --- | --- |
| `TCP_INFO`, as for HTTP/1.1 | Not built: it has the time of a connection's newest segment. |
| The kernel's receive timestamps | Not built: a read returns that of its last segment, so on sparse connections they understate the age by seconds. |
| A lower limit on streams | Not built: the excess would wait in the client, in order, until each request is sent just before its deadline. |
| **The time since the poller found the connection's input, unless the socket has been drained since** | It needs no system call. Beyond a turn's 128 events, the order of the epoll set bounds it. |

| When to reject, on arrival | Result, one run each on a fifteenth of a core |
| --- | --- |
| Above a backlog of 200 ms | JSON kept 1,200 of 5,000 offered per second, and with 60 ms 2,200. A request takes up to three turns, so long turns also lower the admission limit. |
| Above 50 or 100 ms, once that has recurred for 500 ms | 2,200 and 900 of 5,500. But a host's stalls also recur. |
| Above 30 ms, after 500 ms in which that held for an eighth of the requests | The last connections of each turn starved. A light client got 24 of 60 answers, and with 300 connections 6, at a goodput of 400. |
| That, except for a connection's first request in each turn | 46 and 24 of 60, and a goodput of 1,100 |
| That, from when the backlog exceeds 200 ms | On a ninth of a core, 4,000 closed-loop callers got 3,000 rejections a second, and a p99 of 2.6 s instead of 0.6. |
| **That, from 500 ms** | Those callers get no rejection. An overload's first one or two seconds are worse. |

## The rule

An HTTP/2 request is late if its connection has had unread input for over 30 ms, unless it is the first of that input. A backlog is standing after 500 ms in which over an eighth of the requests were late.
From when a standing backlog exceeds 500 ms, and until it ends, the node rejects late payments and account reads on arrival. Only one-core nodes poll in turns, so the others have no such rule.

A saturated closed loop that has once entered that state, as after a pause, can stay in it. That was seen with the threshold of 200 ms.

## Result

A gateway with TLS shared its core with a busy loop, which left it a fifteenth, in slices 45 ms apart. 50 net/http or grpc-go clients sent half transfers and half reads, with a timeout of 2.5 s.
Each run measured the capacity with 500 calls in flight for 3 s, and then offered twice that for 10 s, and 40% of it afterwards. `a190e8d1` and the new code alternated. The last three runs of a cell also have the encoded header below.

**The machine's speed varied by a factor of two within seconds, from other work.** The capacities were 2,000 to 3,900 a second, and single seconds exceeded them.

| | Goodput, % of the capacity | Seconds at zero, of 60 | Until no more timeouts, s |
| --- | --- | --- | --- |
| JSON over HTTP/2, before | 82, 2, 20, 12, 11, 25 | 33 | 2 to over 5 |
| After | 64, 62, 48, 61, 90, 63 | 1 | at most 2 |
| gRPC, before | 20, 2, 15, 31, 52, 61 | 27 | 2 to over 5 |
| After | 106, 54, 44, 48, 48, 73 | 5 | at most 2 |

On a whole core, with a minimal JSON client, the old code did not collapse, and the new one showed no gain. It kept 22, 49 and 23% against 71, 56 and 60%, but its two low runs had measured capacities of 78,000 and 83,000 and so got a
third more load than the others. At a fixed 120,000 a second, it served 41, 45, 38, 22 and 25 thousand against 50, 53, 44, 18 and 17. So a loss of up to a fifth there is not excluded.
With a minimal gRPC client, at capacities of 69,000 to 87,000, it kept 34, 55 and 81% against 34, 21 and 45%.

Encoding a rejection's header once lowered that step from 5.8 to 3.8% of a JSON profile, and from 11.8 to 8.6% with gRPC.

## Why it was removed

The runs above had clients that do not retry. A model that did not write the rule then ran `escrowdb bench`, which retries a rejected payment after 20 ms, at up to 50,000 a second. Eight clients sent deposits through one
gateway with `GOMAXPROCS=1`, which `fault slow` froze for 85% of the time. That left it a capacity of about 14,000 a second. One binary had the rule behind a switch. The machine was loaded, and the counts are the gateway's.

| Load | With the rule | Without it |
| --- | --- | --- |
| 5,000/s of gRPC, and a pause of 3 s; two runs each | From the second second on, 0 to 4,300 executed and 36,000 to 70,000 rejected per second, until the run's end 8 s later | Back at 5,000/s after 2 and 4 s |
| 5,000/s of JSON over HTTP/2, and a pause of 3 s | None executed, until the end | 6,600 to 13,100 executed per second, and 792 rejected in all. It was still catching up at the end. |
| The same with a pause of 10 s | None executed, and 43,000 to 59,000 rejected per second, until the end | 7,800 to 17,300 executed per second, and 878 rejected in all |
| 5,000/s of gRPC, and six times that for 3 s | At most 1,100 executed per second, until the end | 10,000 to 18,700 |
| 4,000 closed-loop gRPC callers | 8,900 to 13,200 executed per second, and about a quarter rejected, also before any pause | 11,500 to 20,000, and 93 rejected in all |

So a pause at a third of the capacity became an outage that did not end while the load lasted. A connection's backlog was the time since its socket had last been empty, which also grows while a node catches up. The node then
rejected all but one request per drained socket. The retries kept the sockets full, so the state sustained itself, and each rejected payment added to them. The clients of the documentation retry too, with a back-off, which was not measured.

Without the rule, a node at twice its capacity loses most of its goodput, but recovers when the overload ends. A higher threshold would only lengthen the pause that starts the outage. Executing a fixed share of the
late requests was not built: by estimate, a share that drains the retries no longer keeps up with twice the capacity. `TestOneCoreNodeExecutesABurstOnWhichItIsBehind` fails with the rule, which executed about 410 of its 1,500 deposits.

## What stands in the way

**The target of 70% is missed.** It needs a rejection to cost under 0.23 of an execution, which takes 12 to 17 µs on a whole core. A profile at 120,000 JSON requests a second, of which a sixth were executed:

| Part | Share |
| --- | --- |
| Decoding headers, which HPACK's table requires of every request | 18% |
| Reading and decrypting | 14% |
| The decision and the response of a rejection | 12% |
| Garbage collection | 8% |
| Opening streams | 4% |
| Writing | 5% |

So a rejection costs about a third of an execution, and by estimate, rejections alone fill the core at three times the capacity. With gRPC on a whole core, the goodput reached zero for one or two seconds in three runs
at a fixed 150,000 and 180,000 a second, whose capacity was not measured.

HTTP/1.1 is unchanged, since its excess waits in the client. With net/http's pools of 8 on a seventh of a core, the node kept about 2,700 of 3,700 a second while offered 11,000. Then requests reached their timeout on
their connections, which closed those, and half of a light load still timed out 8 s after the overload. With pools of 32 or unbounded ones, on a fifteenth of a core, the goodput fell to zero. [A better pool](http1-pools.md) sends no such request.
