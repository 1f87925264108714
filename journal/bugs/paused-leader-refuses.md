# A leader refused covered debits after its own pause

**Found by** a model that did not write the code, pausing nodes under load. After a pause of 2 s, up to 16 waiting debits got a final
`rights_unavailable`, with every link up. `stalled-disk-leader-refuses` showed the same with a disk that stalled for 3 s.

**Cause.** The failure detector counted the leader's own stall as its peers' silence, if a tick or a flush came before the queued statuses. The
borrower also zeroed a peer's share by the link's state alone, without the debit's wait.

**Fix.** The detector runs on a clock that advances at most 300 ms between two ticks. A debit's wait of 1.5 s starts again after a longer gap, which
is noticed before the next tick too. `findRefusal` drops a share only if `IsUnreachable` holds.

**Cost.** In a real partition, a node that keeps stalling answers with timeouts instead of refusals.

**Tests.** The scenario `borrow/testdata/refusal_after_own_stall`. It catches the planted bug `count_own_stall_as_silence`, which 150 seeds of the simulator did not.
