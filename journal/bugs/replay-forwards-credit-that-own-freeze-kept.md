# A replay empties a frozen account whose freeze had overtaken the forwarding (open, but listed)

**Found by** a model that did not write the code, on real processes. A client froze a closed account right after a deposit. Of 40 accounts, 38 had kept the money. After the replay none had, and it exited with 0.

**Cause.** The plan forwards at the credit's timestamp, but a shard forwards later. No answer shows whether a freeze came first. An exact plan needs the region's share in the answer to a freeze or closure, which changes the API.

**Mitigation.** The replay lists what it has forwarded from an account that is still frozen, as `unproven_forwardings`, and exits with 1. It omits a transfer that an open successor has spent a part of. There is no time limit between the credit and
the freeze, since a stalled shard delays the forwarding without bound. Keeping the money instead would be wrong for every freeze that came after the forwarding.

**Still open.** The money moves. A later closure has the same race, by reading, and is not listed.

**Test.** `TestReplayListsWhatItForwardsFromAFrozenAccount` requires the list, and has an expected failure of [K6](k06-replay-is-not-exact.md) for the balance.
