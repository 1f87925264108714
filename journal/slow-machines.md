# Slow machines

## Problem

On one-core virtual machines with busy hosts, `peak` had 0.92 on time, against 0.97 on quieter ones. A quarter of the hosts took over 20% of their
machine's core, and up to 76%, for minutes at a time, and timers there were 20 to 70 ms late. Of 68 shard results, the 41 whose leader and one follower each lost
under 10% had a median of 2.8% late payments. The other 27 had about 9%. One shard with three slow machines stayed at 0.196 for 70 s.

The [earlier rule](leader-choice.md) compared the replicas' time to apply a byte. It missed stalls, needed a load of 1% of the core and 4 s, excluded
the coordinator, and moved nothing where every node leads a group. A leader that was stopped for 70 of every 100 ms kept its shard at 0.47.

## The model

`escrowsim --slow-share 0.25` makes each machine slow for a quarter of the time, in phases of 1 to 5 minutes. It then loses 20 to 70% of its time, in stalls of
0 to 70 ms that stop its ticks, packets and syncs. The freeze of a machine that has used 80 of 100 ms existed already, and now stops its ticks too.

## The measure

At each tick, a node adds the tick's delay above 2 ms, or the age of its running sync above 20 ms. The sum is its **late time**. If the process used less
than half of the time since the last tick, that is also **stall time**. Shares are means over 24 periods of 250 ms.

| Rule | Why |
| --- | --- |
| Slow: 4 of the last 8 periods have 5% of stalls, and the mean is 3%. That ends below 2%. | One stall counts as one period, however long. |
| A slow leader moves if its stall share is at least twice a follower's late share, plus 3 points. | A leader's own turns do not count against it, but a saturated follower's do. |
| For 30 s, doubling to 16 minutes, it then reports its lateness as a leader. | A host with a quota freezes only a busy machine, which looks healthy as a follower. |
| A node is **busy** if its process had 35% of a core, and stalls of under 25%. It then stays if most other leaders are as late, and moves only to a node with fewer groups. | See the wrong guesses. |
| A slow preferred leader gets a handback only if the leader is later still. | The substitute may saturate. |
| A substitute passes groups on to a healthy follower that leads two fewer, and declines their handback. | This is the swap. A slow node gets no group in return. |

The report joins the first envelope to each node of the region after a period, and has at most 22 bytes.

Wrong guesses:

- **Only stalls matter, so load needs no rule.** With three nodes and four groups, the successor of a slow node exhausted its quota, was slow in turn, and gave everything
  to the third. With every leader of a region frozen by its quota, all moved twice within 2 s.
- **The mean of the window tells whether a node is busy.** It trails a rise of the load by seconds, as the stall share does. The periods with stalls tell it.

Two equal machines that lose 1, 2, 3, 5, 10 and 30% to random stalls exchange leadership 0, 5, 18, 21, 11 and 0 times an hour.
