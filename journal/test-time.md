# Tests on two cores

## Problem

`go test ./...` must pass on two cores, where Go ends each package after 600 s. The simulator's package took 488 s there, and the end-to-end tests 439 s.

## Options

| Option | Result |
| --- | --- |
| Skip more tests on few cores | Rejected: it weakens the run. |
| Move tests to other packages | Rejected: nearly all use the simulator's unexported state, or helpers from many test files. Only an eighth of the simulator's time is in the exported `Run`. |
| Speed up the simulator | A profile of 465 s had 43 s in growing in-memory files by quarters, and 42 s in the garbage collector's workers. Files now double, and the tests have a ballast. Together, the CPU time in user mode fell from 442 s, with the profiler, to 356 s. |
| **A subpackage runs half of the tests, with a timeout of its own** | Chosen, for runs with fewer than four cores, the default timeout and no `-run`. |

`go test ./internal/testtools/sim/...` on two cores of a loaded machine then took 168 s and 190 s for the two halves, which ran at the same time. Each of the 378 tests ran once.
The end-to-end halves took 317 s and 490 s, while other work took half of those cores. One test of 64 s then moved to the first half.

The subpackage starts `go test` itself, and passes on only `-short` and `-v`. So flags such as `-race` and `-cover` reach both halves only through `GOFLAGS`, or with `-timeout 30m`, which turns the split off.

## The end-to-end halves must not overlap

As `e2e/secondhalf`, the second half started together with the first. On two cores of a loaded machine, which gave them 0.7 to 1.1 cores, three runs of three failed, with two to six tests of the first half each.
Their clusters did not converge, or the dev process did not answer. In the one log that was read, handshakes between the regions timed out, as in the [overload of the proxies](bugs/relay-probes-prolong-proxy-overload.md).
The second half is now `trailinge2e`, which Go starts after both halves of the simulator. So a cluster shares the cores with a simulation, as it did before the split. A lock was rejected, since the wait would count toward the timeout.
Alone on two cores, the halves passed in 199 s and 170 s. The whole of `go test ./...` was not timed in this order.

## The halves are gone

In that order, `go test ./...` failed twice on two cores: `e2e` still ran beside `sim`, its clusters timed out, and it reached the limit of 600 s. The figures below are from two cores of a machine with a load average of 40 to 80, so they are rough.

An idle dev cluster of five regions takes 1.3 of those cores. Whatever shares them for minutes overloads it.

| Option | Result |
| --- | --- |
| A faster simulator | Not built. A profile of 377 s is flat: allocation has 16%, and the filler of new log segments 6%. |
| Fewer shards in the shared cluster | Rejected: 1.31, 1.12 and 1.06 idle cores with 4, 2 and 1. The cost is per process. |
| A lower priority for the nodes than for the proxies | Rejected: on one core, one run each had 67 changes of leader instead of 119, but 523 lost connections instead of 321. |
| **Every end-to-end test with a dev cluster of its own is long** | The package took 430 s, and now 160 and 144 s. New tests of that kind add nothing. |
| **15 simulations of over 3 s, six of the eight fixed seeds, and one seed of each restore test are long** | The CPU time of `sim` fell from 382 to 282 s, although the machine was busier in the second run. |
| **Tests whose subtests are parallel are parallel themselves** | With one seed left, each would use one core. `sim` took 187 s without this, and 155 and 139 s with it. |
| **`sim` and `e2e` take a lock** | The wait was about 90 s. It precedes the test's timeout, and counts only toward the 660 s after which go test kills a package. With it, `sim` took 230 s. |

So the first table's verdict on skipping is reversed: the default run checks less, and CI the same. Whether a test is long no longer depends on the number of cores. All of `go test ./...` took 469 s, with the compilation of most packages.

The short packages still run beside the cluster. One test under load, now a long one, also failed with two cores to itself, when the dev process stopped answering. That looked like the [overload of the proxies](bugs/relay-probes-prolong-proxy-overload.md).

## Memory and disk of CI

On 32 cores, a sweep of 100 seeds with 32 workers peaked at 52 GB, and the tests of `sim` took about 30 GB. CI runs both beside the planted bugs, so its sweep now has a worker for every third core.
One run of the end-to-end tests kept 8.7 GB of clusters until its end, and CI has three such runs at once. A test that has passed now deletes the clusters that it has stopped.
