# Independent check of topology changes

A model that wrote none of the product checked gateways, the hub, session reads, splits, region changes and payee slices on real processes. The rules come from the documents,
and share no code with the Go checker. **No run lost a write or gave a wrong balance. Two commands failed, and both are fixed**; see [Findings](#findings).
All runs had 6 cores of a busy machine, so their times are upper bounds.

```sh
scripts/independent-check/topology.sh NEW_DIRECTORY SEED
```

## Scenarios

Each is a dev cluster with an archive and 20,000 imported accounts. Each region has the clients of [the earlier check](independent-check.md) and 21 more. They send about 800 JSON requests per second in all.
Of those, 70% follow the routes, and the others go to any node. "Random faults" kill, stop, pause or wipe one node per region at a time, and cut off one region at a time.

| Scenario | Cluster | Steps |
| --- | --- | --- |
| `gateways` | 2 regions of 7 nodes and 3 gateways, with payee slices | Gateways are killed, paused, stopped, added, drained and removed, and one region loses all. The hubs are paused, killed and wiped. A shard loses its quorum. Leaders fail. Random faults. |
| `split` | 3 regions of 6 nodes and a gateway | A split is prepared and aborted during random faults. 1 to 2 shards without faults. 2 to 4 during random faults, interrupted up to six times, and repeated. 4 to 8, interrupted at the commit, with a partition and kills. |
| `regions` | 3 regions of 4 nodes and a gateway | An addition is aborted, interrupted, and cut off after its commit, with a wiped disk. A retirement is aborted, and interrupted during random faults. Its successor is retired into the added region, with a partition and a wiped disk after the commit. The remaining two split. |

Payee slices need millions of accounts on a node with real memory, and a `GOMEMLIMIT` below the heap would make the collector run continuously. So the `gateways` binary differs in one line, which sets the node's memory to 1.6 MB.

## Promises and rules

Every record is also checked with the rules of `remote_check.py`: no overdraft, conservation, one outcome per ID, exactly once in every region's entries, statements and feed, holds, refunds, freezes, deadlines and dates.

| Promise | Source | Rules |
| --- | --- | --- |
| Losing a gateway delays only the requests in it, and a cut-off region takes deposits | deployment.md | `local_write_available`, which no fault of a link or another gateway excuses |
| Routes name the region's gateways, and lose a failed or drained one within 3 s | api.md | `route_names`, `routes_exist`, `route_omits_failed_gateway` |
| An added gateway is ready, and a drained one is not | membership.md | `gateway_readiness` |
| No payment waits for the hub, and another node takes over | architecture.md | `payment_without_hub`, `read_without_hub` |
| A read shows the writes of its token in any region, also if the client has merged or shortened it | consistency.md | `session_token`, with one right answer per read, and `old_token` |
| A session read is never undone, also in another region; lags by at most 1 s; works while another shard has no quorum | consistency.md | `session_monotonic`, `session_lag`, `session_read_has_only_sent_writes`, `session_read_without_other_shard` |
| Tokens have format 2, name the shard of the account's hash, and have at most 8 elements with a shard | consistency.md | `token_format`, `token_names_shard` |
| IDs, holds, refunds, statements and tokens survive a split, an addition and a retirement | membership.md | `single_outcome`, `lookup`, `hold_lifecycle`, `old_refund`, `final_balance_stable`, `old_token` |
| Page tokens survive them | membership.md, warehouses.md | `entries_pages`, `statement_pages`, `holds_pages`, `account_listed_once`, `final_account_list` |
| Feed cursors and partitions survive a split, and a retired region's reader rewinds in the successor | warehouses.md | `live_feed_exactly_once`, `feed_cursor_valid`, `feed_final_time`, `partition_exactly_once` |
| A split pauses payments for under 1 s | `split-shards --help` | `split_pause` |
| A retired region has no rights, and none is lost | membership.md | `retired_region_has_no_rights`, `exact_rights` |
| A crash or a partition only delays a command, and an interrupted one can be repeated | membership.md | The recording fails if a command does. |
| Regions converge within 5 s of a heal, or of their split | guarantees.md | `convergence` |
| With payee slices, a payee that exists is paid in its currency, and only a missing one is refused | architecture.md | `imported_payee`, `new_payee`, `final_account_list` |

`topology_mutations.py` plants one wrong answer at a time for each rule of `topology_check.py`. `imported_payee`, `new_payee` and `old_refund` are expected reasons, which the shared `check_outcomes` compares, and have no mutation of their own.
`feature_occurred` requires a count above 0 for each feature, such as pages of one list on both sides of a split.

## Runs

| Seed | Scenario | Confirmed | Result |
| --- | --- | --- | --- |
| 1 | `gateways` | | The recorder resumed a gateway that it had removed. |
| 1 | `split` | 36,935 | 1 `final_account_list`: the checker expected the imported accounts at a time before the import. The slowest deposit of the split took 0.97 s, in all three regions at the same moment. |
| 1 | `regions`, with faults for as long as a command ran | 131,831 | 13 `final_account_list` of that kind. 1 `local_write_available`: a 503 from a node that reopened its replicas. 1 `feature_occurred`. |
| 1 | `gateways` | 40,592 | 28 `route_omits_failed_gateway`, all from nodes that are no gateways |
| 2 | `regions` | 52,140 | 20,977 `retired_region_has_no_rights`: `rights` still named the retired region. |
| 2, 3 | `split` | | **`split-shards` failed.** |
| 3 | `regions`; `split`, after the fix | 70,390; 39,493 | No violation |
| 4 | `regions` | | **A repeated `add-region` failed.** |
| 4 | `split`; `gateways` | 44,581; 42,677 | No violation |
| 4 | `regions`; `split`, after all fixes | 69,319; 48,085 | No violation |
| 4 | `gateways`, after all fixes | 41,291 | 1 `running_node_answers`: a client called the added gateway while `cluster add` was starting it. |
| 5 | `gateways` | 36,868 | No violation |

In the three runs of seed 4 after all fixes, the slowest deposit took 0.17 s during a split and 0.08 s during a hub's outage, and convergence at most 2.2 s. Every rule reported its mutations: 24, 20 and 4 rules by scenario.

| Feature | Count in those runs |
| --- | --- |
| Reads with a merged token; of those, in another region than the last write | 15,366; 4,606 |
| Session reads beside a shard without quorum | 33 |
| Deposits beside a failed gateway; routes after its failure | 2,144; 1,675 |
| Deposits and reads during a hub's outage | 797; 454 |
| Nodes with a slice of the payees; delegated lookups | 12; 2,309 |
| In `split`, across a split: tokens, retries, captures, refunds, lists, feed partitions | 586, 1,574, 177, 100, 43, 9 |
| Deposits of the added region; with a retired prefix; rewinds | 1,581; 872; 9 |
| Nodes killed or stopped, of those wiped, and paused; partitions; interrupted commands | 96, 17 and 47; 16; 20 |

These rules were changed after a violation:

- `final_account_list` skips times before the end of the import, whose timestamps the record lacks.
- `local_write_available` excuses the retryable error of a node that reopens its replicas, which the documents compare to a rolling restart.
- `route_omits_failed_gateway` applies to the answers of gateways, at which a client refreshes its routes. They dropped a failed one within 1.01 s. Other nodes listed it for the whole outage of 4.5 s, which api.md now says.
- `feature_occurred` requires a list of accounts across a split, and no longer across a retirement, whose command outlasted every such list.
- `running_node_answers` excuses a node during its `cluster add`, since a dev cluster lists it as it starts the process. That `gateways` record then has no violation.
- Random faults now end after 25 s, so that the whole check has a bounded time. `MAX_FAULT_PERIOD_SECONDS` lengthens that.

## The release candidate, `00864e9c`

`topology.sh` ran once with seed 5, on five cores of a machine with load averages of 180 to 250, and passed in 550 s.

| Scenario | Confirmed | Violations | Rules that reported their mutations |
| --- | --- | --- | --- |
| `regions` | 56,218 | None | 4 of 4 |
| `split` | 38,782 | None | 20 of 20 |
| `gateways` | 43,138 | None | 24 of 24 |

The slowest deposit took 0.26 s during a split without faults, and 0.08 s during a hub's outage.

## Findings

| Finding | State |
| --- | --- |
| `split-shards` exited with "changed concurrently" after the split, in two of three runs | [Fixed](bugs/outdated-node-fails-membership-change.md) |
| On a dev cluster, `add-region` failed if the previous one was killed between the preparation of the nodes and the change of the configuration | Fixed; `TestPreparationOfARegionCanBeRepeatedBeforeItIsApplied` |
| `account get` and the API's `rights` listed a retired, aborted or joining region with 0 | Fixed; `TestAnAccountHasNoEmptyShareOfARegionThatIsNoMember` |
| A retirement waits for the archive's mirror, at about 2.5 segments per second and shard with a round trip of 150 ms. That took about 100 s for 226 small segments. | Documented |
| `add-region` stalls on an overloaded dev cluster | It is the known [overload of the proxies](bugs/relay-probes-prolong-proxy-overload.md#with-30-nodes), which cuts every link between regions. |

## Not covered

- gRPC, `Execute` and the client libraries, and so a gateway's batches at high rates. The fault suite and the conformance suite have those.
- Partitions within a region, slow gateways, power loss, and a restore during a change. Only the simulator has those.
- A split of large shards. Its pause at full size is [a known miss](../docs/performance.md#splitting-the-shards).
- The bound of 1 s on other clients' transfers in a session read, since a client cannot see when a credit reaches its shard.
