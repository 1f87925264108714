# A capture was confirmed after `expire_time`

Covers `capture-after-expiry` and `k07-capture-after-expiry-after-restart`.

**Found by** models that did not write the code, pausing and restarting nodes. A capture was confirmed 9 s late after a pause of two followers,
and 8 s late after a cut-off region had restarted.

**Cause.** Without an agreed time, the expiry clock advanced only by the time between a leader's entries. That omits a period without a quorum, and any downtime.

**Fix.** A leader whose process has had an agreed time continues it by monotonic time, and puts that into its entries as the agreed time. Raising
`Elapsed` instead could expire holds early, since it adds up over the entries in flight.

A leader that has had none cannot know its downtime, and its wall clock may be wrong. So it expires nothing by that clock, but gives a retryable error to an
adjustment or a plain capture whose hold is overdue by it (`shard/overdue.go`). Holds that this leader has dated itself are compared with the lag of their dates.

**Cost.** In a region that restarted while cut off, a wall clock that is ahead delays valid captures until the heal, and without a majority of right clocks until those are
corrected (`capture-needs-right-clocks`, open; `TestCaptureIsDecidedWithoutAMajorityOfRightClocks` is expected to fail). So does a change of leader, for a hold
that was made after the restart with a timeout below the downtime. Such a region still dates payments early, and a hold that it makes has no `hold_deadline`.

**Tests.** `TestHoldExpiresWhileItsShardHasNoQuorum`, `TestRestartedRegionConfirmsNoCaptureThatIsOverdueByItsClock` and
`TestRestartedRegionWithAClockAheadExpiresNoHold`. The simulator now compares every capture with its `hold_deadline`, also after faults. That alone missed the planted bug
`capture_ignores_downtime` in 150 seeds; the final outage of every fourth seed catches it.
A wrong clock outlasts the simulator's heal, so a write on an overdue hold could
stay undecided (seed 132). After the load, the simulator now sets the clocks right if it meets that error while no majority is right.
A model that did not write that change judged it weaker than the earlier check. So the simulator now fails if the hold's `hold_deadline` is not overdue by a clock of its region, and corrects only as
many regions as a majority needs.
That still verified the cluster only with repaired clocks. Now the client voids such a hold instead, which decides the waiting write, and the whole verification runs while the clocks stay wrong. The planted bug
`wrong_clocks_block_void` shows the difference. Only the restore that may follow the verification still gets right clocks, since its workload needs the outcome of each capture.

**Why `capture-needs-right-clocks` stays open.** Let three regions restart with clocks that are an hour apart from each other, and a hold have half an hour left by the middle one. If that is right, the capture must be confirmed. If the
fastest is right, it must be refused. The nodes have the same inputs in both cases, so either final answer can be wrong. Where one peer has kept an agreed time, the region could adopt that. It was not built: one region could then set
another's time, also from a period with a wrong majority, and expire holds early.

**A later lead.** One recorded run had a capture 2.3 s after its hold's deadline, in a region that had restarted while cut off. It did not show whether the capture had `allow_excess`, which is valid then.
`TestRegionThatRestartsWhileCutOffConfirmsOnlyExcessCapturesAfterTheDeadline` tries every other kind of capture and an adjustment across the downtime and changes of the leader, and none is confirmed.
