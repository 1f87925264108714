# Concurrent placement hints ended a Node.js session

**Found by** a model that did not write the code, on real processes.

**Cause.** Each hint sent a PING, and nghttp2 ends a session that has 1,000 to answer.

**Fix.** One is in flight per connection, and the probes that start meanwhile share the next. **Test.** `TestConcurrentProbesShareTheirPings`. An older test's client skipped the answer to a ping,
which HTTP/2 forbids; it now answers late. **Cost.** A concurrent hint can take two round trips to its client instead of one.
