"""The rules of docs/transactions.md, docs/closures.md and docs/repeats.md, and those for two_regions and a replay."""
import math
from collections import Counter, defaultdict
from functools import cache, partial

from ledger_api import Json, compute_effects, parse_nanoseconds
from operations_history import OperationHistory, compute_change_effects, feature_counts, get_name, is_forwarding
from remote_history import BalanceBounds, overlaps
from rules import require


def list_moved_amounts(write: Json) -> list[int]:
    return [int(leg["amount"]) for leg in write["response"]["transaction"]["legs"]]


def predict_transaction(legs: list[Json], balances: dict[str, int]) -> tuple[list[int], set[str]]:
    """Returns what each leg moves if all money is reachable, and the payers whose legs without up_to exceed their balances."""
    def get_requested_amount(index: int) -> int:
        source = legs[index].get("remainder_of")
        return legs[index]["amount"] if source is None else get_requested_amount(source) - get_moved_amount(source)

    def sum_fixed_amounts(payer: str) -> int:
        return sum(get_requested_amount(index) for index, leg in enumerate(legs) if leg["from"] == payer and not leg.get("up_to"))

    @cache
    def get_moved_amount(index: int) -> int:
        payer = legs[index]["from"]
        if not legs[index].get("up_to"):
            return get_requested_amount(index)
        taken = sum(get_moved_amount(earlier) for earlier in range(index) if legs[earlier]["from"] == payer and legs[earlier].get("up_to"))
        return min(get_requested_amount(index), max(0, balances[payer] - sum_fixed_amounts(payer) - taken))

    return list(map(get_moved_amount, range(len(legs)))), {leg["from"] for leg in legs if sum_fixed_amounts(leg["from"]) > balances[leg["from"]]}


def check_transaction(history: OperationHistory, write: Json) -> None:
    legs, outcome, moved = write["body"]["legs"], write["response"]["transaction"], list_moved_amounts(write)
    require("transaction_outcome", [(leg["from"], leg["to"]) for leg in legs] == [(leg["from"], leg["to"]) for leg in outcome["legs"]]
            and (write["status"] == 402) == ("refused_leg" in outcome) and (write["status"] == 200 or not any(moved)), write)
    feature_counts["transactions " + (write["response"]["reason"] or "confirmed")] += 1
    if write["status"] == 402:
        return
    requested: list[int] = []
    debits: Counter[str] = Counter()
    for leg, amount in zip(legs, moved):
        requested.append(leg["amount"] if "amount" in leg else requested[leg["remainder_of"]] - moved[leg["remainder_of"]])
        debits[leg["from"]] += amount
    # Whatever was reachable, the legs must divide what their payers have paid by the documented rules.
    require("leg_amounts", predict_transaction(legs, debits) == (moved, set()), requested, write)
    short_payers = {leg["from"] for leg, amount, requested_amount in zip(legs, moved, requested) if amount < requested_amount}
    feature_counts.update({"transactions with 8 payers": len(debits) == 8, "shortfalls": bool(short_payers), "rights_unreachable": outcome["rights_unreachable"],
                           "remainders moved": any(amount and "remainder_of" in leg for leg, amount in zip(legs, moved))})
    if outcome["rights_unreachable"]:
        require("unreachable_needs_partition", bool(short_payers) and (write["body"].get("local_only") or history.has_unreachable_peer(write)), write)
    for payer in short_payers:
        if payer.endswith("-wallet") and not outcome["rights_unreachable"]:
            require("shortfall_empties_payer", history.get_bounds(payer).get_minimum(write) <= 0, history.get_bounds(payer).get_minimum(write), write)


def check_transactions(history: OperationHistory) -> None:
    balances: Counter[str] = Counter()
    for write in history.writes.values():
        if write["kind"] == "transactions":
            check_transaction(history, write)
        if "-solo" not in write["account"]:
            continue
        if write["kind"] == "transactions" and write["response"]["reason"] != "rights_unavailable" and not write["response"]["transaction"]["rights_unreachable"]:
            legs, outcome = write["body"]["legs"], write["response"]["transaction"]
            moved, short_payers = predict_transaction(legs, balances)
            is_predicted = legs[outcome["refused_leg"]]["from"] in short_payers if write["status"] == 402 else (moved, short_payers) == (list_moved_amounts(write), set())
            require("predicted_amounts", is_predicted, moved, short_payers, {leg["from"]: balances[leg["from"]] for leg in legs}, write)
        if write["status"] == 200:
            balances.update(compute_effects(write, history.writes))
    for call in history.select_calls("snapshot"):
        snapshot = {account["id"]: int(account["balance"]) for account in call["response"]["accounts"]}
        # A restore may advance money to a poor account, in one currency.
        roles = ("-rich", "-shop") if overlaps(call, history.restores, margin_seconds=5) else ("-rich", "-shop", "-poor")
        unequal = [account for account in snapshot if any(role in account for role in roles) and snapshot[account] != snapshot.get(account + "-eur", snapshot[account])]
        require("atomic_transaction", not unequal, unequal, call)
    frozen_balances: dict[str, str] = {}
    for call in history.select_calls("account"):
        if "freeze_id" in call and not history.may_show_lost_writes(call):
            first_balance = frozen_balances.setdefault(call["freeze_id"], call["response"]["balance"])
            require("frozen_balance_constant", call["response"]["frozen"] and call["response"]["balance"] == first_balance, first_balance, call)


def check_whole_transactions(history: OperationHistory, changes: list[Json], context: str) -> None:
    changes_by_id = defaultdict(list)
    for change in changes:
        if "transaction" in change and change["id"] not in history.summarizable_ids:
            changes_by_id[change["id"]].append(change)
    for parts in changes_by_id.values():
        effects: Counter[str] = Counter()
        for part in parts:
            effects.update(compute_change_effects(part))
        expected = compute_effects({"kind": "transactions", "body": {}, "account": "", "response": parts[0]}, {})
        require("whole_transaction_in_feed", effects == Counter(expected) and all(part["transaction"] == parts[0]["transaction"] for part in parts)
                and (parts[0]["id"] in history.replayable_ids or len({part["time"] for part in parts}) == 1), context, parts)


def check_durability(history: OperationHistory) -> None:
    isolations = history.find_certain_intervals("isolate", "heal")
    for write in history.writes.values():
        for call in history.attempts[write["id"]]:
            is_durable, regions = call["body"].get("durability") == "two_regions", call["response"].get("replicated_regions")
            if regions is not None:
                require("replicated_regions", len(set(regions)) == len(regions) >= 2 and regions[0] == write["owner"] if is_durable else not regions, call)
                feature_counts["two_regions " + call["response"]["status"]] += is_durable
            feature_counts["not_replicated"] += call["response"].get("details", {}).get("cause") == "not_replicated"
            if is_durable and any(start < write["start"] and call["end"] < end and region == write["owner"] for start, end, region in isolations):
                require("isolated_region_never_replicates", regions is None, call)
    for restore in history.restores:
        check_survivors(history, restore.target, restore.start)


def check_survivors(history: OperationHistory, region: str, loss_time: float) -> None:
    """Checks what region has after its restore, before any replay."""
    changes = history.collect_changes("surviving_feed", region)
    check_whole_transactions(history, changes, "before the replay")
    effects: dict[str, Counter[str]] = defaultdict(Counter)
    for change in changes:
        effects[change["id"]].update(compute_change_effects(change))
    lookups = {call["path"].split("/")[-1]: call for call in history.calls_by_label["survivor"]}
    repaired_ids = {repair.get("payment_id") for repair in history.repairs}
    feature_counts.update("repairs of kind " + repair["kind"] for repair in history.repairs)
    for write in (write for write in history.writes.values() if write["owner"] == region and write["start"] < loss_time):
        is_durable = any(call["response"].get("replicated_regions") and call["start"] < loss_time for call in history.attempts[write["id"]])
        if not is_durable or len(history.restores) == len(history.regions):
            if write["status"] == 200 and write["end"] < loss_time and write["id"] not in effects:
                feature_counts["lost " + write["kind"]] += 1
            continue
        feature_counts["two_regions answers in a loss period"] += overlaps(write, history.loss_periods)
        for kept in [write] + [history.writes[write[field]] for field in ["funding_id"] if field in write and write["status"] == 200]:
            is_whole = (kept["id"] in effects) == (kept["status"] == 200) and kept["id"] not in repaired_ids
            require("survives_without_replay", is_whole and (kept["status"] == 402 or effects[kept["id"]] == Counter(compute_effects(kept, history.writes))), kept)
        if lookup := lookups.get(write["id"]):
            require("outcome_survives", lookup["status"] == 200 and all(lookup["response"][field] == write["response"][field] for field in ("status", "reason")), lookup)


def check_recovery_commands(history: OperationHistory) -> None:
    for call in history.calls_by_label["early_open"]:
        require("open_needs_replay", call["status"] == 1 and "replay" in call["error"], call)
    for label in ("replay", "second_replay"):
        for call in history.calls_by_label[label]:
            counts = call["response"].get("counts", {})
            require("replay_is_complete", bool(counts) and set(counts) <= {"applied", "recorded", "skipped", "other_region", "unanswered"}
                    and call["status"] == int("unanswered" in counts or "inferred_forwardings" in call["response"] or "unproven_forwardings" in call["response"]), counts,
                    [problem for problem in call["response"].get("problems", []) if problem["outcome"] != "unanswered"], call["error"])
            require("replay_applies_once", ("applied" in counts) == (label == "replay"), label, counts)
            for inferred in call["response"].get("inferred_forwardings", []):
                check_inferred_forwarding(history, inferred)
            for unproven in call["response"].get("unproven_forwardings", []):
                require("replay_is_complete", any((write["kind"], write["account"], write["id"]) == ("freezes", unproven["account_id"], unproven["freeze_id"])
                                                  for write in history.confirmed), unproven)
    lists = [call["response"].get("inferred_forwardings", []) for label in ("replay", "second_replay") for call in history.calls_by_label[label]]
    require("replay_infers_once", all(listed == lists[0] for listed in lists), lists)


def check_inferred_forwarding(history: OperationHistory, inferred: Json) -> None:
    """A replay may pass only a freeze or closure that has raced the lost transfer, and only for an account whose debits needed the money."""
    account, restore = inferred["account_id"], history.restores[0]
    closures = history.closures.get(account, [])
    restrictions = [write for write in history.confirmed if write["account"] == account and write["kind"] in ("closures", "freezes")]
    forwarded_amount = sum(int(change["amount"]) for change in filter(is_forwarding, history.feed)
                           if change["account_id"] == account and change["payees"][0]["to"] == inferred["successor"] and change.get("replay_token_name"))
    reachable_ids = [inferred["successor"]]
    for reachable_id in reachable_ids:
        reachable_ids += {closure["body"]["successor"] for closure in history.closures.get(reachable_id, [])} - set(reachable_ids)
    debited_ids = {debited_id for debited_id in reachable_ids for write, amount in history.postings[debited_id]
                   if amount < 0 and "~" not in write["id"] and write["start"] < restore.start}
    require("inferred_forwarding_is_needed", any(closure["body"]["successor"] == inferred["successor"] for closure in closures) and len(restrictions) > 1
            and 0 < int(inferred["amount"]) <= forwarded_amount and inferred["deficit_account_id"] in debited_ids, inferred, forwarded_amount, debited_ids)
    feature_counts["inferred forwarding transfers"] += 1


def check_closures(history: OperationHistory) -> None:
    times = {change["id"]: parse_nanoseconds(change["time"]) for change in history.feed if change["kind"] == "closure"}
    latest = {account: max(closures, key=lambda closure: int(closure["response"]["timestamp"])) for account, closures in history.closures.items()}
    feature_counts.update({"closures": len(latest), "concurrent closures": sum(len(closures) > 1 for closures in history.closures.values())})
    for group in {account.rpartition("-")[0] for account in history.summarized_forwardings}:
        require("summarized_forwarding_balances", sum(amount for account, amount in history.summarized_forwardings.items() if account.startswith(group)) == 0, group)
    freezes = {(write["kind"], write["account"]): write for write in history.confirmed if write["kind"] in ("freezes", "unfreezes")}
    for change in filter(is_forwarding, history.feed):
        account = change["account_id"]
        closure = next((closure for closure in history.closures.get(account, []) if closure["id"] == change["related_id"]), None)
        require("forwarding_follows_closure", closure is not None and change["reference"] == closure["id"] and change["kind"] == "transfer"
                and change["payees"] == [{"to": closure["body"]["successor"], "amount": change["amount"]}] and int(change["amount"]) > 0
                and parse_nanoseconds(change["time"]) >= times.get(closure["id"], math.inf), change)
        feature_counts["forwarding transfers"] += 1
    for call in history.select_calls("balances"):
        for account in call["response"]["accounts"]:
            closure, actual = latest.get(account["id"]), account.get("closure")
            require("latest_closure_holds", (actual and (actual["id"], actual["successor"], actual["regions"]["pending"]))
                    == (closure and (closure["id"], closure["body"]["successor"], [])), closure, account)
            if not closure:
                continue
            other = latest.get(closure["body"]["successor"])
            is_collector = other and other["body"]["successor"] == account["id"] and int(other["response"]["timestamp"]) < int(closure["response"]["timestamp"])
            is_frozen = ("freezes", account["id"]) in freezes and ("unfreezes", account["id"]) not in freezes
            feature_counts.update({"cycles": bool(is_collector) and call["region"] == history.regions[0], "frozen closed accounts": is_frozen})
            if is_frozen:
                require("frozen_account_keeps_money", not any("~" in write["id"] for write, _ in history.postings[account["id"]]), account)
            else:
                require("closed_account_is_empty", (account["balance"] == "0") != bool(is_collector), is_collector, account)
    for call in history.select_calls("closure_group"):
        if not overlaps(call, history.restores, margin_seconds=5) and not history.may_show_lost_writes(call):
            changes = [posting for account in call["body"]["ids"] for posting in history.postings[account] if "~" not in posting[0]["id"]]
            bounds = BalanceBounds(changes, partial(history.compute_visible_time, region=call["region"]))
            total = sum(int(account["balance"]) for account in call["response"]["accounts"])
            # The read has found the accounts, so it has their opening balance. No capture is in flight.
            minimum = max(bounds.get_minimum(call), changes[0][1] + bounds.sent_debits.get_sum_before(call["end"]))
            require("atomic_forwarding", minimum <= total <= bounds.get_maximum(call), minimum, bounds.get_maximum(call), call)


def check_repeats(history: OperationHistory) -> None:
    seen_times: dict[tuple[str, str], float] = defaultdict(lambda: math.inf)
    for call in history.select_calls("consumer"):
        if not history.may_show_lost_writes(call):
            for change in call["response"]["changes"]:
                seen_times[call["region"], change["id"]] = min(seen_times[call["region"], change["id"]], call["end"])
    copies = defaultdict(list)
    for write in history.writes.values():
        if write["body"].get("match_any_region"):
            copies[get_name(write["id"])].append(write)
            for call in history.attempts[write["id"]]:
                if call["status"] in (200, 402):
                    require("repeat_keeps_name", get_name(call["request_id"]) == get_name(write["id"]) and call["response"]["id"] == write["id"], call)
                    feature_counts["repeats answered with another prefix"] += call["request_id"] != write["id"]
    for writes in copies.values():
        for write in writes:
            for request_id in {call["request_id"] for call in history.attempts[write["id"]]}:
                first = next(call for call in history.attempts[write["id"]] if call["request_id"] == request_id)
                if any(seen_times[first["region"], other["id"]] < first["start"] for other in writes if other["id"] != request_id):
                    require("seen_write_is_not_repeated", write["id"] != request_id, first, [other["id"] for other in writes])
        if writes[0]["kind"] in ("captures", "refunds") or writes[0]["id"].endswith("-void"):
            require("follow_up_decided_once", [write["owner"] for write in writes] == [copies[get_name(writes[0]["id"]).split("-")[0]][0]["owner"]], writes)
    for reversal in history.unanswered_reversals:
        copies[get_name(reversal["id"])].append(reversal)
        feature_counts["reversals under two prefixes"] += 1
    for region, feed in history.feeds.items():
        check_duplicates(history, region, feed, copies)


def check_duplicates(history: OperationHistory, region: str, feed: list[Json], copies: dict[str, list[Json]]) -> None:
    positions: dict[str, int] = {}
    accounts = {write["id"]: write["account"] for writes in copies.values() for write in writes}
    for index, change in enumerate(feed):
        if change["kind"] != "duplicate" and change["account_id"] == accounts.get(change["id"]):
            positions.setdefault(change["id"], index)
    # The feed does not tell the order of these names' copies, so only their duplicates' number is checked.
    summarized_names = {get_name(write_id) for write_id in accounts.keys() & history.summarizable_ids}
    expected: Counter[tuple[str, str]] = Counter()
    earlier_ids = {}
    for name, writes in copies.items():
        ids = [write["id"] for write in writes if write["status"] == 200]
        if name in summarized_names:
            expected.update((name, "") for _ in ids[1:])
            feature_counts["summarized copies"] += region == history.regions[0] and len(ids) > 1 and not positions.keys() >= set(ids)
        else:
            ids = sorted(positions.keys() & ids, key=lambda write_id: parse_nanoseconds(feed[positions[write_id]]["time"]))
            expected.update((write_id, "") for write_id in ids[1:])
            earlier_ids.update({write_id: ids[:index] for index, write_id in enumerate(ids)})
        if any(reversal["owner"] != writes[0]["owner"] for reversal in copies.get(name + "-reversal", [])) and writes[0]["status"] == 200:
            expected[name if name in summarized_names else writes[0]["id"], "hold_closed"] += 1
    duplicates = [(index, change) for index, change in enumerate(feed) if change["kind"] == "duplicate"]
    actual = Counter((name if (name := get_name(change["id"])) in summarized_names else change["id"], change["reason"]) for _, change in duplicates)
    require("duplicates_in_feed", actual == expected, region, actual - expected, expected - actual)
    for index, change in duplicates:
        feature_counts["duplicates " + (change["reason"] or "of a copy")] += region == history.regions[0]
        if not change["reason"] and get_name(change["id"]) not in summarized_names:
            require("duplicate_follows_writes", change["related_id"] in earlier_ids.get(change["id"], []) and change["amount"] == "0"
                    and index > max(positions[change["id"]], positions[change["related_id"]]), region, change)
    for call in history.select_calls("duplicate_lookup"):
        write_id, _, query = call["path"].split("/")[-1].partition("?")
        if call["region"] == region and get_name(write_id) not in summarized_names:
            require("duplicate_lookup", [call["response"].get("id" if query else "duplicate_of")] == earlier_ids.get(write_id, [])[:1], earlier_ids.get(write_id), call)
