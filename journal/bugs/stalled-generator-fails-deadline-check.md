# The deadline check blamed the cluster for stalls of the generator

- **Found by** CI, where `TestFullDisk`, `TestCorruptDisk` and `TestKillAndPauseLeaders` failed together in the first 10 s of the fault suite.
- **Symptom.** SDK calls with a timeout of 2.5 s took up to 4.4 s, also in regions without a fault.
- **Cause.** The test process, which holds the generators, the SDK's timers and the proxies of all clusters, was stalled for most of about 3 s, and `bench` counted that as the cluster's latency.
  The late calls of separate clients ended together, in a few bursts. The nodes went on logging, and one reported that nothing had arrived through a proxy for 2 s.
  Some had lost elections without a fault just before, so they were short of CPU too. Stopping the test process four times for 1.1 s with `SIGSTOP` gave such failures in four of four scenarios.
- **Not found.** Why the process stalled, so `SIGSTOP` only approximates it.
  - Its heap grows at that time, on a virtual machine where the first use of a page was up to six times slower than a later one. Freeing 48 GiB, and writing, syncing and deleting 6 GB, stalled no process for 100 ms.
  - A slow `exec` of a node blocks the garbage collector, and one restart could span the stall. Delayed `exec` calls stalled the process with `GOGC=10`, but not in two runs with the default.
- **Fix.** With `--check-deadlines`, `bench` records the periods of 100 ms or more in which a 10 ms heartbeat did not run, and the process used under half a core. It deducts those that can have
  delayed a request's sending, and those after its deadline. The fault suite logs every stall with its CPU time. The limits, workloads, seeds and faults are unchanged, and so is every verdict of a run without such a stall.
  A run that is stalled for over half of its load fails.
  CI also syncs the disk before the suite, and runs three scenarios at a time instead of five, since the stall came when five began their load together. Whether that prevents it is unknown.
- **Failed attempts.** Two models that did not write the change planted defects in the SDK.
  - The first version deducted every gap between heartbeats. It missed a storm of goroutines, and a raw system call that blocks the garbage collector. A test of the SDK's imports now excludes the second.
  - The second deducted gaps with under an eighth of the processors busy. It missed a 1 GiB `copy` and a dump of 130,000 stacks, which stop the world on one core. A review led to the limit of half a core, which was tried and catches both.
- **Review.** A third model confirmed that the suite fails on both of those defects, in four of four runs. With two busy loops on each core, a defect that stopped the world once got a third of a core,
  was deducted, and passed in three of four runs. So the check is as strict as before only on the free cores that the suite requires.
- **Second fix.** CPU time cannot tell a stall of the machine from one that the SDK causes on a busy machine. So `bench` now starts a second process that only records its own heartbeats, and deducts only the
  part of a stall that both had. That replaces the limit of half a core and the test of the SDK's imports. CI runs five scenarios at a time again.
- **Review of the second fix.** A model that did not write it planted a defect in the SDK that stops the world once for 3.5 s. `TestKillAndPauseLeaders` failed its deadline check in four of four runs with two busy loops
  on each core, and in one run in which the defect used no CPU. Without the defect it passed once with the loops, and once without.
- **Left.** A stall of the test process alone, as from slow page faults, fails the check, as it did at first. A stall also cuts the links between the regions, whose proxies are in that process. That can still fail the 5 s of convergence after a heal, or a scenario that assumes a healthy cluster.
- **Tests.** `TestOnlyStallsThatCanDelayAnAttemptExtendItsTimeout`, `TestOnlyThePartOfAStallThatTheReferenceProcessSharesIsDeducted`, `TestReferenceProcessReportsItsStallOnTheClockOfTheRun`, `TestGeneratorThatIsMostlyStalledFailsTheRun`.
