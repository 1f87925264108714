# Placing rights

## Problem

The first policy split an opening balance (12% of the part above 20,000 in each other region) and then only borrowed. In the
simulator it had `on_time_share` 0.935 on `hot` and 0.985 on `retail`, which falls as accounts are reused, since nothing
restores a split.

Two tools gave the numbers below. The simulator runs the real replicas (`TestComparePolicies`). The model in
`internal/core/rights/model_test.go` runs only the policies, with instant delivery, and is used for sweeps. Pairs such as
0.9884/0.12 are the local share and the grants per payment in the model, with seed 5.

## Policies side by side

[The last comparison](#the-last-comparison-of-the-policies) has the table. `demand` is the default because it is best on seven of nine workloads, and on `circular` with 8 accounts. It loses 0.05 to `home` on `large`,
and up to 0.03 on `circular` with 100, where no policy works. On `hot` the best baseline has six times as many late payments.

## The limit of `retail`

Integrating over the balances, with the best reserve for each balance and the true distribution of amounts, gives 0.9876 of funded
first debits, or **0.9885** with deposits. Of the misses, 0.93% are away from home and 0.22% at home. The best reserve per region is
0 up to a balance of 20,000, 6% at 50,000, 9% at 100,000 and 13% at 1,000,000. So 0.99 needs information that `retail` does not
give: its reads follow the payment, and its payments away from home are independent. The policy reaches 0.9884 in the model.

Instead of fixing those numbers, the policy minimises the miss rate under a fitted distribution. It is log-logistic, not
lognormal, so that the split of a huge balance tends to a fixed proportion (9% each) whatever the currency's scale. A hot account
needs that at its start, before any demand is known.

## Busy accounts

Demand is estimated with windows of 0.2 to 102 s; the longest one that the shorter ones do not contradict is used. One short window
would be too noisy for a split that must last ten minutes within 20%, and one long window too slow for a shift. Result: 1.0000
while funded, and 47 of 63,407 debits not confirmed with all five regions isolated for ten minutes.

I expected no grants after 5 s of steady demand at 500 debits/s. There were some, 5.1% of the balance in the next 10 s. A trace
showed the split converging on the true weights, not bouncing: from 7.5 s to 50 s, 3.4% moved, in 9 grants. The test now starts
counting at 10 s.

A model that did not write that change checked it with seeds 1 to 12, over 50 s each. Bouncing would move a steady amount, and the
amount decays instead. `on_time_share` was 1 in every run, so the longer warm-up hides no defect. Two seeds would fail the limit of
5% when counted from 5 s, and none does from 10 s.

| Seconds | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-40 | 40-45 | 45-50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Granted, % of the opening balance, worst seed | 84.5 | 5.4 | 3.5 | 1.8 | 1.7 | 0.4 | 1.2 | 0.7 | 0.7 | 0.6 |
| Grants, worst seed | 14 | 5 | 3 | 2 | 1 | 3 | 3 | 2 | 2 | 4 |

Over a whole `hot` run about 1% of funded debits are late. With 8 s cycles, each top-up made 660 to 830 debits late and each
depletion 7 to 47. The former were waiting for their barrier when the deposit arrived. Refusing them would raise the figure,
but would refuse payments that the balance covers, so I did not.

## The first debits of a busy account

The independent check found a home region that kept 16 of its 519,855 when a partition began. The account had just become busy, so its
estimators held one debit, of 1, in another region, and the balance followed it. The estimates are now blended with a prior (half at
home, the rest even) until they rest on 12 effective debits. The count comes from their standard errors, so it also falls when a
window restarts. The constants are first choices.

Seeds 201 to 203 of the policy comparison, before and after: `hot`, `thin`, `large`, `read_first` and `inflow` have the same figures.
`busy` needs 0.079 grants per payment in place of 0.089, at the same `on_time_share`. `circular` went from 0.299 to 0.315 on time to
0.308 to 0.316, and the others differ by at most 0.0001.

That fix was incomplete. A second check made 12 debits at home and then small ones elsewhere. The home region's estimators started after its
own debits, so once the prior had faded, it again kept 16. Another region had counted one of them, and granted rights back, so the share
alternated. The floors now also hold a tenth of the balance beyond an hour of demand. That bounds the harm for accounts with money to
spare. The alternation remains; removing it needs the regions to agree on where an estimate starts.

## How many grants

A fixed threshold on the gain, with credits returning after 30 s:

| Required gain | `retail`, 1.2 payments per account | `retail`, 10 per account | `travel` | `large` |
| --- | --- | --- | --- | --- |
| 0.001 | 0.9884/0.19 | 0.9863/0.23 | 0.9671/0.48 | 0.9372/1.39 |
| 0.003 | 0.9884/0.13 | 0.9860/0.17 | 0.9669/0.38 | 0.9368/1.28 |
| 0.03 | 0.9880/0.06 | 0.9836/0.08 | 0.9637/0.21 | 0.9258/0.95 |
| never | 0.9865/0.04 | 0.9543/0.07 | 0.9260/0.10 | 0.7836/0.57 |

Weighing each region's own grant instead of the whole move saved 15% of the grants at no loss. Returning credits after 5 s instead
of 30 s took `large` from 0.937 to 0.961 and reused `retail` from 0.9860 to 0.9869. But rights were then 5.8% of the bytes on
`retail`, and `hot` with 100,000 payees needed 0.34 grants per payment. A token bucket now raises the required gain:

| Grants per posting, highest required gain | `hot` | `retail`, 1.2 | `retail`, 10 | `travel` | `large` |
| --- | --- | --- | --- | --- | --- |
| no budget | 0.34 grants | 0.9886/0.19 | 0.9871/0.19 | 0.9662/0.46 | 0.9615/1.42 |
| 0.06, 0.1 | 0.12 | 0.9885/0.13 | 0.9861/0.13 | 0.9614/0.18 | 0.9151/0.67 |
| 0.06, 0.03 | 0.14 | 0.9885/0.13 | 0.9862/0.13 | 0.9633/0.23 | 0.9493/0.95 |
| 0.05, 0.05 | 0.11 | 0.9884/0.11 | 0.9856/0.12 | 0.9623/0.21 | 0.9396/0.84 |

I chose 0.05 and 0.03. The budget costs about 0.001 on reused `retail`, and brings the bytes to 4.3%.

### Rights as a share of the bytes

Smaller postings raised that share everywhere: `retail` to 4.7%, `busy` to 7.6%. In the simulator with seed 5, as
`on_time_share` and share of the bytes:

| Grants per posting, highest required gain | `retail` | `read_first` | `travel` | `large` |
| --- | --- | --- | --- | --- |
| 0.05, 0.03 | 0.9889, 4.7% | 0.9928, 5.8% | 0.9636, 8.0% | 0.9361, 20.6% |
| 0.03, 0.03 | 0.9888, 3.9% | 0.9928, 5.4% | 0.9636, 8.0% | 0.9363, 20.6% |
| 0.05, 0.1 | 0.9889, 4.6% | 0.9925, 5.5% | 0.9619, 6.8% | 0.9091, 17.3% |
| 0.05, 1: a hard budget | 0.9889, 4.5% | 0.9923, 5.3% | 0.9572, 5.8% | 0.8173, 12.0% |

Even a hard budget leaves three workloads above 5%, and it costs `large` 0.12 of its payments on time. I kept the gain and lowered
the budget to 0.04.

| A donor of a busy account grants if its surplus is | `busy` |
| --- | --- |
| 10% of the deficits | 0.9994, 7.6% |
| 40% | 0.9979, 4.5% |
| 10%, and at least 8 debits | 0.9939, 4.8% |
| 40%, or the largest | 0.9993, 4.9% |
| **50%, or the largest, or 10% and at least 32 debits** | 0.9993, 4.8% |

Without the last clause, the split before a ten-minute partition was less exact, and `TestHotAccountLastsThroughPartition` failed.
Running that test with seeds 1 to 8 also showed an older miss: at 100 debits/s with 30 s of history, two seeds leave 2.1% and 2.8% of
the debits unconfirmed, against a goal of 0.5%. Halving the tolerance only gave 1.3% and 2.0%, so the likely cause is the
noise in a small region's estimate.

A timing change then made the test's own seed fail, with 0.64%. The smallest region has 158 debits to estimate from, a standard
error of 9.5%, and a tolerance of three errors let its share be 28% low. A balance of over 60 s of demand is now split by
the demand plus three standard errors. Of seeds 1 to 24, 20 then confirmed every debit, and three left 1.2 to 1.6%. With a
tolerance of 1.5 errors as well, 21 confirmed every debit, and the same three left 0.8 to 1.1%. Their cause was not found.

## Reads as a signal

A read that follows a payment predicts nothing, and acting on it would take rights from home. So the leader measures how often a
debit follows a read, and acts above 20%. `retail` is unchanged in the model (0.9886/0.16 with and without). `read_first`, with a
tenth of its payments away from home, reaches 0.993.

## A fragile fit

On a dev cluster, `retail` after a 60 s `hot` run was only 0.965 local, like `home`, against 0.988 on a new cluster. A second, shorter
sequence that began with `retail` did not show it. The likely cause: the benchmark's verification withdraws whole balances and
single cents away from home, and those were the only samples against a prior worth 16. The prior is now worth 256 samples,
outliers are clipped, and refused debits are left out. The first sequence then gave 0.987. `large` lost 0.006.

## Cost

`BenchmarkObserveOrdinaryDebit` took 43 ns per debit, on the leader only, on a machine with a load average far above its cores.

## The default policy at b49466a

Every region sees every posting, so all regions compute nearly the same target shares without exchanging messages. A region
above its target grants the surplus. Grants never start a review, so rights cannot circle.
The policy runs on each shard's leader every 5 ms, and needs no setting per account. Its estimates are only in memory.

| Account | Target shares |
| --- | --- |
| **Ordinary** | The split that minimises the chance that the next debit must borrow. The leader fits the distribution of debit amounts per currency, and the share of debits away from home, starting from a prior for card payments in cents. With that prior and five regions, a balance of 20,000 stays at home, and one of 150,000 or more has 9% in each other region. |
| **Travelling** | After a debit away from home, that region counts for as much as such debits have been seen to repeat. |
| **Read away from home** | If at least a fifth of such reads have been followed by a debit within 5 s, a read fetches rights for one. |
| **Credited away from home** | The credit stays for 5 s. It then returns if the next debit would probably need it, and otherwise after another minute if it is over a tenth of the balance. |
| **Busy**, from about 2 debits/s at home or 0.5/s elsewhere | The whole balance, in proportion to each region's debit volume, so that it lasts through a partition. Each region keeps a floor of 0.5 s of total demand against a shift, and the floors together hold at least a tenth of the balance beyond an hour of demand. The floors vanish as the account runs dry. Refused debits count as demand, so a top-up spreads at once. |
| **Hinted** | The hinted amount first; the rest as above. |
| With **rights regions** | As above, but only in those regions and in hinted ones. |

If a busy account's balance covers over 60 s of demand, each region's volume gets a margin of three standard errors, and at most
50%. That favours small regions, whose demand is known least well. Until the estimates rest on 12 debits, they are blended
with a split that has half of the balance at home and the rest spread evenly. Regions' estimates differ at first, so a region retains what it
was granted of such a balance, and releases 63% of it in 64 debits.

A busy account is reviewed 50 ms after a posting, or after 2 s while its postings since the last review are below 1/256 of its smallest share.

Unreachable regions are left out of the targets. Grants for ordinary accounts have a budget of 0.04 per posting, which goes to
those that gain most; a grant that lowers the chance of a borrow by 3 percentage points is always made.

Per shard, a leader tracks at most 8,192 busy accounts and 65,536 hinted ones. Further busy accounts are treated as ordinary.

## The last comparison of the policies

| Policy | Opening balance | Afterwards |
| --- | --- | --- |
| `demand` (default) | As above | As above |
| `even` | Split evenly | Borrows the shortfall and a quarter of what the donor has left |
| `home` | At home | Borrows the shortfall; credits elsewhere return home after 1 s |
| `shortfall` | At home | Borrows the shortfall, as AntidoteDB does, but the debit waits for it |
| `threshold` | Split evenly | Below 20,000, takes half from the richest peer, as the Bounded Counter prototype does |

`on_time_share` in the simulator, with five regions 80 to 250 ms apart and one shard. Simulated time does not depend on the
hardware. The command is `scripts/compare-rights.sh 201 202 203`; the first five columns are seed 201. The workloads below `circular` are in
`internal/testtools/sim/testdata/rights`.

| Workload | `demand` | `even` | `home` | `shortfall` | `threshold` | `demand`, seeds 202 and 203 |
| --- | --- | --- | --- | --- | --- | --- |
| `hot` | **0.9900** | 0.9158 | 0.2983 | 0.2695 | 0.9362 | 0.9900, 0.9893 |
| `retail` | **0.9873** | 0.8951 | 0.9624 | 0.9619 | 0.9196 | 0.9878, 0.9880 |
| `peak` | **0.9882** | 0.8867 | 0.9259 | 0.9251 | 0.9199 | 0.9876, 0.9877 |
| `circular` | 0.3158 | 0.3215 | 0.2615 | **0.3313** | 0.3001 | 0.3076, 0.3100 |
| `thin`: `circular` with 8 accounts | **0.2034** | 0.1279 | 0.1315 | 0.1215 | 0.1400 | 0.2246, 0.2336 |
| `travel`: a tenth abroad | **0.9645** | 0.7066 | 0.8988 | 0.9101 | 0.8225 | 0.9659, 0.9663 |
| `read_first`: a read before each payment | **0.9935** | 0.8915 | 0.9019 | 0.9019 | 0.9091 | 0.9933, 0.9927 |
| `large`: near the whole balance, at home | 0.9331 | 0.4755 | **0.9839** | 0.8966 | 0.5614 | 0.9335, 0.9359 |
| `busy`: 500 accounts at 3 debits/s | **0.9996** | 0.9664 | 0.2158 | 0.2158 | 0.9969 | 0.9997, 0.9996 |
| `inflow`: credited in one region, 3 s in hand | **1.0000** | 0.9343 | 0.5088 | 0.5088 | 0.9597 | 1.0000, 1.0000 |

No run had a false refusal. `home` is better when nearly all debits arrive at home and are large against the balance, because it
returns every credit within a second. `circular` has too little money for any placement.

| `demand`, worst of the three seeds | p99.9 (ms) | Grants per payment | Rights, share of the bytes between regions | Rights messages/s on the busiest link |
| --- | --- | --- | --- | --- |
| `hot` | 410 | 0.08 | 3.4% | 0.2 |
| `retail` | 380 | 0.12 | 4.5% | 2.0 |
| `peak` | 385 | 0.12 | 4.4% | 1.9 |
| `circular` | 1,239 | 1.32 | 30.2% | 19.0 |
| `thin` | 1,591 | 0.26 | 16.0% | 15.1 |
| `travel` | 401 | 0.25 | 7.6% | 2.1 |
| `read_first` | 373 | 0.18 | 5.6% | 0.9 |
| `large` | 430 | 0.93 | 20.5% | 3.9 |
| `busy` | 8 | 0.08 | 4.2% | 0.1 |
| `inflow` | 8 | 0.00 | 0.3% | 0.0 |

![Each region's share of the hot account and its p99 latency over 60 s, under three policies](rights.svg)

The plot shows `hot`. The account runs dry twice, and gaps are intervals without a confirmed payment.

### On a dev cluster

`hot` at 3,000 debits/s for 60 s, which includes two depletions and top-ups. Each column is one run, with the 15 nodes and the generator on four
cores of a shared AMD EPYC. No run had a false refusal, an unknown outcome or a violation.

```sh
POLICY=demand DEV_FLAGS="--shards 1" scripts/bench-dev.sh --workload hot --accounts 40000 --duration 60s --seed 201 \
  --assume-healthy --batch-interval 5ms
```

| | `demand` | `even` | `home` | `shortfall` | `threshold` |
| --- | --- | --- | --- | --- | --- |
| `on_time_share` | **0.9837** | 0.8858 | 0.2931 | 0.2649 | 0.8513 |
| Confirmed payments that needed no other region | **0.9871** | 0.9136 | 0.2975 | 0.2657 | 0.9180 |
| `local_p99_ms` | 24 | 39 | 33 | 24 | 45 |
| `p999_ms` | 504 | 593 | 793 | 666 | 830 |
| Rights messages/s, all links | 2.5 | 6.0 | 64.7 | 47.0 | 6.8 |

With `demand`, at least 0.999 of the payments were local in every second except the three around each depletion and top-up.

### Limits

| Case | Figure | Cause |
| --- | --- | --- |
| `retail` | No split by balance alone exceeds 0.9885 on first payments | 0.93% are away from home and above the reserve, and 0.22% are at home and need the reserves. A larger reserve trades one for the other. |
| `hot` | 1.0000 while 5 s of demand are left, but about 0.99 over a run, and 0.984 on a dev cluster | Debits that wait for their barrier when a top-up arrives are confirmed late instead of refused. That is a round trip's worth, about 0.25 s, per top-up. |
| `circular` at 500 payments/s | p99.9 of 1.1 to 1.3 s with 100 accounts, 1.5 to 1.6 s with 30, and 1.4 to 1.6 s with 8 | Funded debits queue, because money that crosses regions for most payments cannot circulate at that rate. |
| Rights as a share of the bytes between regions | Over 5% on `travel`, `read_first`, `large`, `circular` and `thin` | Those need a grant for every few payments. |
| A busy account in a ten-minute partition, with 20% to spare | Over 2% of the debits refused in two of eight simulated runs, at 100 debits/s | The split is estimated from the debits before the partition, 30 s of them in those runs. |

## Can any policy lower the borrows of `peak`?

No, not by more than 0.0002. With 40 million accounts, nearly every debit is its account's first. Its amount is independent of the account, its region is uniform among the other four, and no read precedes it. So a
policy can only choose a split by balance. Integrating over 400 quantiles of the balances, with the deposits counted as local:

| Split | Local share of `retail` |
| --- | --- |
| The policy's grid and fitted distribution | 0.98836 |
| The true distribution, and equal reserves in steps of 0.5% | 0.98850 |
| The same, with reserves in only one, two or three regions where that is better | 0.98850 |

The last row was the hope: a small reserve is useless, so two larger ones might beat four. They do not, since the home region loses as much. More grants gain nothing either, as the table of required gains shows.
Learning which regions a home's customers visit would gain on real travel, which is uneven, but nothing here, and was not built.

## A larger reserve for an outage

While a region is down, its customers arrive in the nearest one. A debit is local there up to that region's share, borrows up to the sum of the reachable shares, and is refused beyond it.
The forecast can expect the next debit in that region with a further probability. The same integration gives:

| That probability | Local while all regions are up | Local in the outage | Refused in the outage |
| --- | --- | --- | --- |
| 0, the default | 0.9884 | 0.754 | 14.8% |
| 0.01 | 0.9881 | 0.813 | 12.5% |
| 0.02 | 0.9877 | 0.840 | 11.2% |
| **0.05** | 0.9861 | 0.885 | 8.9% |
| 0.1 | 0.9836 | 0.916 | 7.0% |
| 0.4 | 0.9690 | 0.965 | 2.9% |

The policy itself, in `TestFailoverRegionsTradeBorrowsForRefusals`, has 0.9884, 0.755 and 14.3% by default, and 0.9860, 0.879 and 9.0% with 0.05. Grants per payment rise from 0.095 to 0.100.

For a region that is down one day a year, each refusal that 0.05 avoids costs about 15 late payments, and the 0.0024 is over a quarter of the margin between the limit and the target of 0.98. So the default stays, and
`failover_regions` offers 0.05. It names the region, instead of measuring the nearest: the operator's load balancer decides where customers go, and all regions must compute the same targets.
