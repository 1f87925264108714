# The slowest call of the conformance suite

`TestFaults` allows a payment 2.5 s during a gateway fault, and Java once took 1.9 s. The question was whether a rule of a client makes that call slow.

It does not: the call waits for a core. 75 clients, 14 servers and the JVM's compiler share the machine, and a fault makes all clients reconnect at once.
These are the slowest payments of the steps that pause two gateways or kill all three, with other work on the same machine:

| Cores | Runs | Go | Java | TypeScript |
| --- | --- | --- | --- | --- |
| 4 | 2 | 0.7 s | 0.8 s | 0.8 s |
| 3 | 2 | 0.6 s | 1.1 s | 1.4 s |
| 2 | 3 | 0.9 s | 3.4 s | 2.9 s |

- The step that kills the gateways involves no silence timeout, and is as slow on two cores.
- The rules account for about 0.6 s: two silence timeouts in a row, and a new connection.
- **Wrong guess:** a standby's round trip, measured during the start, prolongs its silence timeout. On two cores it was at most 193 ms in Java and 107 ms in TypeScript, which adds 0.4 s at most.
- Profiles showed no dominant function. Opening links was 8% of Java's samples.
- `-XX:TieredStopAtLevel=1` halved the JVM's CPU time, from 12 s to 6 s, and changed the slowest call by less than the spread between runs. It was not kept.

`TestGatewayRoutes` allows an unaffected call 1 s, and took 0.17 s on four cores. No limit was changed. The suite needs about four free cores, and CI runs it with no other step.
