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
