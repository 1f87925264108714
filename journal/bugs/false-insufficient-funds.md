# A covered debit got `insufficient_funds`

Covers `false-insufficient-funds` and `refusal-after-stale-barrier`.

**Found by** models that did not write the code, testing refusals on real processes. With no fault, a debit that the balance covered at every
instant was refused in 10 of 10 trials, in two ways.

**Cause.** The barrier gives each component of the cut only a lower bound. The sum of the shares could therefore include a later debit of a near
region, or of this one, without the earlier credit of a far one. That sum never was the balance.

**Fix.** `borrow/drawdown.go` bounds the balance at one instant, the start of the barrier. This region's change since then is exact. Each peer
contributes its fall from its highest prefix since then; a transfer's credit does not reduce that, since it may be confirmed before it is posted.
A net change makes the bound unknown. Only a bound below the amount refuses, with either reason. Otherwise the debit takes a new barrier.

**Not built.** Adding back every debit since the ticket is simpler. But it never refuses on an account whose deposits are spent at once, even in
one region, nor a debit of several times the balance beside a stream of small deposits and withdrawals.

**Cost.** One map lookup per posting on a leader. A refusal that races with debits takes one more round trip: the slowest answer of
`TestRegionsRaceForOneBalance` rose to 1,242 ms, where its limit was 1,200 ms. Accounts that are thin and busy in all regions cannot prove most
refusals. In the simulator, `circular` with 8 accounts, seeds 1 to 3, before early renewal of tickets was added:

| | Confirmed | Refused | Grants | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 82 to 85% | 362 to 455 | 524 to 593 | 1,139 to 1,188 |
| After | 94 to 97% | 76 to 137 | 942 to 1,140 | 3,524 to 3,976 |

That cost proved to be a [bug](overdrawn-account-never-refuses.md), and is fixed at version 5.
The further round trip remains, but the winner of a race now collects its rights sooner (`borrow/peer_requests.go`). A region that sees a competing request asks every peer at once, and answers that request again when a grant
arrives. Over 1,200 ms were 10 of 90 simulated races before, and 2 of 360 after, at most 1,227 ms; d572b19 had 0 of 90. `TestRegionsRaceForOneBalance` has its original limit again, and three more cases. Doing this on
accounts whose debits keep arriving lengthened their slowest answer from 1,249 to 1,492 ms, so those are left out. `amount_limit` is still the sum of the shares when the refusal is applied.

**Tests.** `TestDebitIsNotRefusedOnAMixOfOldCreditsAndNewDebits` and `TestDebitIsNotRefusedOnAStaleBarrier` fail without the fix.
`TestDebitAboveTheBalanceOfABusyAccountIsRefusedPromptly` and `TestOverdrawnAccountOfOneRegionRefusesItsExcessDebits` guard against waiting for ever.
