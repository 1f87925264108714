# Wrong clocks, and the order of freezes

## The problem

A node clamped its wall time to the median of the clocks that it heard. A cut-off region hears only itself, and the hybrid
logical clock carried its error everywhere at the heal. `internal/testtools/sim/clock_test.go` gave these results at 99caaee:

| Scenario | Result |
| --- | --- |
| ap isolated and 200 h ahead for 13 s, corrected, healed | Payments dated 200 h ahead. In us, a 7-day hold expired, a frozen account paid, a future statement was final, and replica comparison stopped. No alarm. |
| One region, the host of us-3 and the witness 200 h behind | Time stopped: dates 14.9 s behind after 15 s |
| The same host 200 h ahead, us-1 down | Dates 200 h ahead. With us-1 up, the low median hid the double vote. |
| Two regions, eu 3 h behind | A 10 s hold in us did not expire |
| A cut-off region restarts 200 h ahead, or behind | Dates 200 h ahead; time stopped |

## Timestamps

| Option | Result |
| --- | --- |
| Give each posting a date of its region beside a logical timestamp | Not built. A debit could be dated before the remote deposit that funds it, so a statement by date would go negative. It also adds bytes to every posting. |
| Hold back postings from the future | Not built. Balances would converge only after the error has passed. |
| Jump only to a time that a majority of all regions has reached, and otherwise use monotonic time | Chosen. No wrong timestamp is made, so cuts and statements are unchanged. Postings and account rows keep their size; a Raft entry grows by 9 bytes. |

The price is that a region with a right clock that restarts while cut off dates its payments early by its downtime. It cannot
tell that case from a clock that is ahead. Nor can a new cluster of two regions that disagree, which starts from the earlier one.

If a majority was ahead, timestamps could stand still until the wall time arrives. Replica comparison, the age of a backlog and
the demand estimates are measured in timestamps, so they run at half speed instead.

## Delayed messages

A delayed message looks like a clock that is behind, and after a pause every message is delayed. 72d9fb2 answered with waiting
periods: 2 s for a lower sample, 10 s for a majority that differed from the node's clock or followed a pause, and a separate
confirmed time meanwhile. Each only moved the failure to a longer delay. With right clocks and 5 s of delay toward one region,
its dates were 4.55 s behind without an alarm, and a 30 s hold had expired after 27 s.

| Option | Result |
| --- | --- |
| Never accept a majority that is behind the region's clock | Tried first. A region that stays 200 h ahead never caught up on the expiries of its downtime. |
| Echo the receiver's monotonic time, and compare points with a tolerance | Not built. Tolerances add up: 500 ms between zones, 500 ms between regions, two delays and 500 ms of lead exceed the promised 1 s. |
| Echo, and keep each clock as an interval as wide as its round trip | Chosen. A region reports the width with its time. Agreement is one bound, 750 ms, which with 250 ms of lead is the promise. |

- The sender adds the time that it held the echo, so one field suffices. It holds an echo for at most 10 s, which bounds drift.
- The origin of the monotonic time is a hash of the process's epoch. A restart changes it, and so does a suspension that stops the
  monotonic clock, which would otherwise make a queued message look fresh. The agreement is updated before each flush, not at the tick.
- Followers hear from other regions only as witnesses, and sent them nothing. A node now answers a peer at least once a second.
- Only one live envelope per peer and 50 ms carries the time. With `peak` at 10,000 payments/s for 2 s in the simulator (one seed, other
  changes included), bytes per payment went from 2,979 to 2,905 and messages from 8.94 to 8.89.
- A node of 72d9fb2 sends no echo, and its time is ignored. It still reads `wall_time`.
- The last agreed time still continues by monotonic time when the samples expire. A follower that applies an old entry after a pause needs it.

A new region that was alone and 200 h ahead dated its first write 200 h ahead. Making it wait for a majority would refuse deposits
in a partition. It now starts from the time of `init` plus its uptime, unless a clock is earlier. That time is the prefix of the
cluster ID, which is immutable and compared already, so the configuration needs no new field or merge rule.

## Expiry

Monotonic time alone expires holds early. A region that is 2 h behind after a restart stores deadlines that are 2 h behind, and
at the heal they pass at once. With that rule planted, simulator seed 1 expired a hold 10.8 s early.

| Option | Result |
| --- | --- |
| Take the deadline from the region's own wall clock if that is later | Not built. It is 200 h late with a clock that is ahead, and still early with one that is behind. |
| Store the range of the stream that was written without agreed time, and the jump that followed | Chosen. The state is at most eight ranges per shard, and nothing per hold. |

A restore rebuilds a shard from its streams, which lack the ranges, so those holds expired early by the jump.

| Option | Result |
| --- | --- |
| Restart the timeout of every open hold at a restore | Not built. A 7-day hold could last 14 days, although its deadline was right. |
| Infer the jumps from gaps between the stream's markers | Not built. Remote timestamps split a jump into small steps, and fillers skip markers. |
| Flag the holds whose timestamp does not continue an agreed time, and restart only those | Built first. The holds of earlier releases have no flag, so a restore still expired them early. |
| Flag the holds whose timestamp does continue one, and restart all others | Chosen. One byte in nearly every hold. An ordinary partition restarts none. |

## Freezes

| Option | Result |
| --- | --- |
| The latest timestamp wins | An unfreeze lifts a freeze that it never saw, even with right clocks. |
| An unfreeze stores its region's cut | Not built. It cannot lift one freeze of several, and gives the feed no IDs. |
| An unfreeze stores origin, timestamp and name of each freeze that it lifts | Chosen. The list is in `Derived`, so a retry has the same body, and net changes already carry it verbatim. |

An account image of 99caaee holds only the latest freeze or unfreeze. A replica that loads it must write the same bytes as one
that replays the history, so the old records remain one register, whose winner a new unfreeze lists like any other freeze.

## One freeze per unfreeze

At 72d9fb2 an unfreeze lifted every freeze that its region had applied, so closing a stolen-card case also lifted a court order.
The register had a second defect: of two concurrent freezes of the first release it kept the later, so lifting that one lifted the
other unseen. `TestUnfreezeKeepsAFirstReleaseFreezeThatItsRegionHadNotApplied` failed there. The unfreeze is now a new posting
kind, with the freeze's ID in its body. The released kind replays unchanged.

| Question | Options | Choice |
| --- | --- | --- |
| The named freeze is already lifted | Refuse, as for a closed hold; confirm | Confirm, with an empty `lifted_freeze_ids`. Two concurrent unfreezes in different regions are both confirmed anyway. |
| It is unknown here | Require the freeze's prefix, as for a void; store a tombstone; pass a barrier | The barrier. With the prefix, no freeze of a cut-off region could be lifted. A tombstone would confirm a mistyped ID. |
| Cluster version 3 | Check at the leader and propose the released command; return the version gate's error | The error. A cut or a freeze can commit between the check and the command, which would then lift both. The receiving node checks too, since an old leader ignores `freeze_id`. The price is no unfreeze until `cluster upgrade`. |
| The 65th freeze of a region | Replace the newest, as before; refuse | Refuse. The replaced freeze could be the court order, and the account is frozen anyway. |
| Freezes of the first release | Extend the register; pass a barrier with all regions; read the history | The history. Released images lack the earlier freezes, and a barrier fails in a partition. |

The history is read once per replica for an account whose register is frozen, and again when such a freeze is lifted or arrives late.
That read covers all of the account's postings and blocks the event loop; its duration was not measured. No other account needs it.

## The simulator

`clock_partition` first extended the load after each restart of a region. With no other fault enabled, the extensions outran the
load, and a sweep of 60 seeds had not ended after 10 minutes. It now restarts a region once per run.

`link_delay` first only lowered the delay at its end. In seed 75, calls that were still in flight became new payments until 5.8 s after
the heal, so the regions could not converge. The fault now delivers its queue when it ends. With the limit on a date's lag cut from
10 s to 1 s, `ignore_round_trip` fails at seed 4.

`expire_without_postponement`, once caught by seed 1, then survived 200 seeds. In 38 of 40 seeds `clock_partition` had stepped a majority
of the regions, which ends the checks of time. Odd seeds now keep a right majority under that fault.

Two planted bugs survived 25 seeds each. One let a single host set its region's clock, which the majority of regions masks in
every drawn topology; `TestHostWithAWitnessHasOneVote` covers it. The other stored freezes in the old format, which the feed
then reports consistently. Its replacement keeps the format, and lifts by timestamp.

## Agreed time at b49466a

Timestamps jump forward only as far as the clocks of a majority of all regions have come. A region's clock is that of a majority
of its zones; witnesses have no vote. At most every 50 ms, an envelope carries its sender's time and echoes the receiver's monotonic
time. So a peer's clock is known as an interval as wide as the round trip, and a delayed message is ignored. If a majority's intervals
fit in 750 ms, their lower bound is the **agreed time**, or the node's or region's own clock if that is at most 250 ms later.

Without agreed time, a shard continues its last timestamp by monotonic time. Holds expire by a separate clock that remote timestamps
do not raise. When it jumps to the agreed time, the holds made without one are postponed by the jump. No stream records that, so a
hold whose date may lag carries a flag, and a restore restarts its timeout.

An unfreeze stores the one freeze that it lifts, which its region had applied. Before it is refused for an unknown `freeze_id`, the
shard passes a barrier with the owner of that ID.
