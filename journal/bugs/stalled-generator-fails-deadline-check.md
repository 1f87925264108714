# The deadline check blamed the cluster for stalls of the generator

- **Found by** CI, where `TestFullDisk`, `TestCorruptDisk` and `TestKillAndPauseLeaders` failed together in the first 7 s of the fault suite.
- **Symptom.** SDK calls with a timeout of 2.5 s took up to 4.4 s, also in regions without a fault.
- **Cause.** The test process did not run for most of about 4 s. It holds the generators, the SDK's timers and the proxies of all clusters.
  The late calls of separate clients ended together, in bursts about 1.1 s apart, and requests were sent in the same bursts.
  The nodes went on logging, and one reported that nothing had arrived through a proxy for 2 s. Some had lost elections without a fault in the second before.
  Stopping the test process four times for 1.1 s with `SIGSTOP` gave the same failures, in four of four scenarios.
  `bench` counted that time as the cluster's latency.
- **Not found.** Why the process stalled. It happened while its heap grows, on a virtual machine where the first use of a page was up to six times slower than a later one.
  Freeing 48 GiB, and writing, syncing and deleting 6 GB, stalled no process for 100 ms. One stop of 1.1 s caused no further stall, so the SDK and the proxies did not prolong it.
- **Fix.** With `--check-deadlines`, `bench` records the periods of 100 ms or more in which a 10 ms heartbeat did not run. It deducts those that can have delayed a request's sending,
  and those after its deadline. The limits, workloads, seeds and faults are unchanged, and so is every verdict of a run without such a stall. A run that is stalled for over half of its load fails.
  With the same four stops, nine of nine scenarios passed.
- **Left.** A stall of the test process also cuts the links between its regions. That can still fail the 5 s of convergence after a heal, or a scenario that assumes a healthy cluster.
- **Tests.** `TestOnlyStallsThatCanDelayAnAttemptExtendItsTimeout`, `TestGeneratorThatIsMostlyStalledFailsTheRun`.
