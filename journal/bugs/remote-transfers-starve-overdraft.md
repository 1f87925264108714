# An uncovered overdraft gets no outcome while another region transfers money through its payer

**Open.** Found in the simulator, by the model that fixed [uncovered-overdraft-never-refused](uncovered-overdraft-never-refused.md).

- **How it shows.** In `eu`, the first payer takes 50 transfers of 100 per second, and pays each out. An overdraft in `us` that lacks 400 gets no outcome in 20 s. With deposits instead of transfers, it is refused within 3 s in the simulator, but [not on real processes](remote-deposits-starve-sweep.md).
  The release `7594b97d` timed out in 2 of 6 cases on real processes, against 4 of 6 now.
- **Cause.** A transfer is confirmed before its credit reaches the payee's stream. So the bound must assume that all such credits of a round trip preceded all its debits, and the decider starts over.
- **Considered**, and not built. Ordering the credits by their timestamps gives a state that never existed if the shards' clocks differ, and so a wrong final refusal.
  A fix needs the other region to bound all payers at one instant, as `BalanceQuery` does for one account.
- **Test.** `TestUncoveredOverdraftIsRefusedDespiteRemoteTransfers`, an expected failure.
