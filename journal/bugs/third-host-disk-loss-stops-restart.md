# Open: a power loss that also empties the third host stops a region without remote witnesses

**Found by** a model that did not write the code, testing disks.

**Symptom.** In the default layout, `us-3` and `us-witness` share a disk. If all hosts restart, that disk is empty and no other region answers, `us-1` and `us-2` wait for a witness without end.

**Cause.** A disk needs both peers or a witness outside the group. Only one peer has a record.

**Why it is open.** The suggested rule was that one peer suffices if the other has a new disk. Any rule that serves here lets a stale disk vote. Compare two histories:

1. All hosts lose power at time T, and the third loses its disk.
2. `us-2` stops at T, and the disk of `us-1` is copied. `us-1` and `us-3` confirm withdrawals. The third host loses its disk, `us-1` returns to the copy, and all start.

The disks are equal, so the messages are too. Serving in the first means serving in the second, where the withdrawals are lost without an alarm and the money is spent again. The second has two
disk faults, after which the guarantees promise that the shard stops. Only the operator can tell them apart, and says so with `--skip-witness-check`.

No later record can help, since only the lost disks saw the withdrawals. A witness on a fourth host or in a reachable region has seen them too, and its vouch starts the region.
The alarm now names the flag.

**Tests.** `TestPowerLossThatEmptiesThirdHost` is expected to fail. `TestRolledBackDiskDoesNotVoteAfterThirdHostIsEmptied` is the second history.
