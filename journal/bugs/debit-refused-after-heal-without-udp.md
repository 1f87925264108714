# A covered debit was refused after a heal over a path that blocks UDP

**Found by** a model that did not write the code. After a partition of 20 s that ended for TCP only, up to 5 of 10 debits of the next 0.5 s got `rights_unavailable`.

**Cause.** The [short wait](../refusal-after-heal.md#half-a-second-by-probes) took unanswered UDP probes as proof that the partition had outlasted the debit's arrival. Blocked UDP was noticed only beside traffic, and a partition has none.

**Fix.** A round of probes is evidence only if it also had a TCP probe: a TLS handshake that ends at the peer's first byte. Every release answers that.

| The TCP probe | Is unanswered after |
| --- | --- |
| Does not connect | One round trip, as before. The first connection then ends the silence. |
| Connects, as to a proxy | Two round trips |

A third region whose own link heals learns of that just as late. So from version 7 on its status has the age of its evidence, and the short wait is at least 70 ms longer than that.

The links' own dials could not serve as the probes: behind a proxy they start only every 2 s. The limit of 15 s after UDP becomes blocked is gone from the guarantees.

**Tests.** `TestHealWithoutUDPEndsTheSilence`, `TestAcceptedConnectionHasTwoRoundTripsForItsAnswer` and `TestShortWaitCoversTheSlowProbesOfAThirdRegion`.

**Cost.** While a region is silent, each node that probes it dials 12 times a second more. Behind a proxy, as in the dev cluster, a refusal takes 2.25 round trips and up to 180 ms: by that count over 0.5 s from a round trip of 140 ms on, and 0.75 s at 250 ms.
