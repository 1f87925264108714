# Placing rights

## Problem

The first policy split an opening balance (12% of the part above 20,000 in each other region) and then only borrowed. In the
simulator it had `on_time_share` 0.935 on `hot` and 0.985 on `retail`, which falls as accounts are reused, since nothing
restores a split.

Two tools gave the numbers below. The simulator runs the real replicas (`TestComparePolicies`). The model in
`internal/core/rights/model_test.go` runs only the policies, with instant delivery, and is used for sweeps. Pairs such as
0.9884/0.12 are the local share and the grants per payment in the model, with seed 5.

## Policies side by side

docs/rights.md has the table. `demand` is the default because it is best on seven of nine workloads, and on `circular` with 8 accounts. It loses 0.05 to `home` on `large`,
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
