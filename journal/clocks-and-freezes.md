# Wrong clocks, and the order of freezes

## The problem

A node clamped its wall time to the median of the clocks that it heard. A cut-off region hears only itself, and the hybrid
logical clock carried its error everywhere at the heal. `internal/sim/clock_test.go` gave these results at 99caaee:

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

A delayed message looks like a clock that is behind, and after a pause every message is delayed. So a lower sample counts only
after 2 s. The first version also never accepted a majority that was behind the region's own clock. The restart test showed that a
region that stays 200 h ahead then never caught up on the expiries of its downtime. Such a majority now counts after 10 s.

If a majority was ahead, timestamps could stand still until the wall time arrives. Replica comparison, the age of a backlog and
the demand estimates are measured in timestamps, so they run at half speed instead.

## Expiry

Monotonic time alone expires holds early. A region that is 2 h behind after a restart stores deadlines that are 2 h behind, and
at the heal they pass at once. With that rule planted, simulator seed 1 expired a hold 10.8 s early.

| Option | Result |
| --- | --- |
| Take the deadline from the region's own wall clock if that is later | Not built. It is 200 h late with a clock that is ahead, and still early with one that is behind. |
| Store the range of the stream that was written without agreed time, and the jump that followed | Chosen. The state is at most eight ranges per shard, and nothing per hold. |

## Freezes

| Option | Result |
| --- | --- |
| The latest timestamp wins | An unfreeze lifts a freeze that it never saw, even with right clocks. |
| An unfreeze stores its region's cut | Not built. It cannot lift one freeze of several, and gives the feed no IDs. |
| An unfreeze stores origin, timestamp and name of each freeze that it lifts | Chosen. The list is in `Derived`, so a retry has the same body, and net changes already carry it verbatim. |

An account image of 99caaee holds only the latest freeze or unfreeze. A replica that loads it must write the same bytes as one
that replays the history, so the old records remain one register, whose winner a new unfreeze lists like any other freeze.

## The simulator

`clock_partition` first extended the load after each restart of a region. With no other fault enabled, the extensions outran the
load, and a sweep of 60 seeds had not ended after 10 minutes. It now restarts a region once per run.

Two planted bugs survived 25 seeds each. One let a single host set its region's clock, which the majority of regions masks in
every drawn topology; `TestHostWithAWitnessHasOneVote` covers it. The other stored freezes in the old format, which the feed
then reports consistently. Its replacement keeps the format, and lifts by timestamp.
