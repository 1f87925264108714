# Links that carry less than the replication rate

## Problem

With one link at 4 Mbit/s and a stream a quarter above that, the lag grew without a bound. A cut depends on what its region had applied, so the receiver could adopt no other region's cuts either,
and borrows on the uncapped links timed out.

## Design

The receiver decides, since it alone sees both the origin's end, in statuses on the live connection, and what has arrived. Twice per second it checks whether it lacks what the origin had at the last check, and is
further behind than then. A backlog that shrinks is left alone, as is a sender that waits for the receiver's commits. No message changed, so it works with peers of the previous release.

| Step | When |
| --- | --- |
| Subscribe at a relay | It has the missing records. Each shard decides alone, so some can stay on the link. |
| Return to the origin | After one minute, doubling to eight while each trial fails |
| Unsubscribe until the link has drained, and for 3 s | No relay has the records. The sender then chooses a net change by its usual rule. |

Not built: a limit on the sender's window by delay. It would bound the queue, but not the lag. A trial of the direct link beside the relay would still delay the borrow requests that travel in its batches.

## What went wrong

- **A slowdown of 0.55 s counted as a narrow link** in the simulator, which costs a minute on a relay, or 3 s of lag. A lag now has to persist for another 0.2 s. The table below precedes that. With it, one run had no timeout either, and p99s of 1,721 and 1,045 ms.
- **A trial after 15 s** put the p99 of a 20 s run at 1.7 s. Each detection costs about 2 s of slow borrows.
- **Draining only from a lag of 512 KiB** gave a worst lag of 6.2 s in the simulator, against 4.1 s, or 4.6 s with the confirmation. It now starts as soon as 3 s of the stream would make a net change.
- **A return from a relay that was narrow too** resent the lag into the origin's full link, and the lag reached 10 s. Such a stream now drains at once.

## Results

Three regions and three shards on three cores of a loaded machine, at 8,000 transfers/s per region, with a timeout of 3 s. One run of 20 s each. The link between `us` and `ap` has 4 Mbit/s.

| Borrows | Before: p50, p99 in ms; timeouts | After |
| --- | --- | --- |
| `us` from `ap`, the narrow link | 3,006, 3,020; 492 of 645 | 408, 1,303; none |
| `ap` from `eu`, an uncapped link | 3,004, 3,020; 381 of 609 | 339, 1,064; none |
| `eu` from `us` | 235, 562; none | 237, 432; none |

The p99 is that of the first detection. In the simulator, from 3 s after the start, the worst lag is 0.2 s and the slowest borrow takes 269 ms.

With both links of `ap` at 4 Mbit/s, nothing can relay. The lag was 13 s after 20 s, and growing. In two runs of 30 s it cycled, with peaks of 4 to 5.2 s, and one of 7.5 s.
**That case still delays other links.** `us` and `eu` get their net changes at different times, and each one's cuts depend on its own. So 62 of 881 and 142 of 864 borrows between those two timed out, and 377 of 868 in a run with a stall of 7 s
that was not explained. None did before, when both lagged equally. The history stays incomplete for as long as the link is too narrow.

## The rules in full

A receiver whose stream is 0.7 s behind, and falling further behind, takes it from a relay for one to eight minutes, and logs a warning. If no relay has the records, it lets the link drain and
takes a net change every few seconds. Balances then lag by several seconds, and the history waits for spare bandwidth (journal).
