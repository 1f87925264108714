# Requests that wait in the sockets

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
