# A slow handshake delayed the SDK's failover for good

**Found by** `TestLostGatewayDelaysOnlyItsRequests` on a loaded machine: the 98th percentile after a pause was 587 and 920 ms, against a limit of 500.

**Cause.** The silence timeout is 200 ms plus two round trips, and a stream's round trip was that of its first answer, which waits behind the other clients' handshakes. Only a gateway's probes could lower it, and a long round trip also delays the probes.
In a failing run on two busy cores, the clients that left the paused gateway had round trips of 12 to 255 ms on loopback, with a median of 120, and left after up to 720 ms. The same delay applied to a paused leader.

**Fix.** The first result of each message also bounds the round trip. In three runs under a like load, the median was 13 ms, and 95% were under 30 ms.

**Not fixed.** The test's latencies include the time for which its processes wait for a core. Two of those three runs still failed, with medians of 296 and 570 ms, on two cores that they shared with the simulator. The suite needs three free ones.

**Test.** `TestSlowFirstAnswerDoesNotDelayTheDetectionOfAPause`: after a first answer of 300 ms, a client leaves a paused leader after 210 ms instead of 800.
