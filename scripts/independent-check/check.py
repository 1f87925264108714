#!/usr/bin/env python3
"""Checks a record of record.py against docs/guarantees.md. Usage: check.py RECORD_FILE. Exits with 1 on a violation."""
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

record = json.loads(Path(sys.argv[1]).read_text())
calls, faults = record["calls"], record["faults"]
check_counts, violation_counts = Counter(), Counter()


def require(rule, condition, *details):
    check_counts[rule] += 1
    if not condition:
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            print("VIOLATION", rule, str(details)[:900])


def select_calls(label, statuses=(200,), phase=None):
    return [call for call in calls if call["label"] == label and call["status"] in statuses and phase in (None, call.get("phase"))]


def compute_seconds_since_heal(call):
    return call["end"] - max(fault["time"] for fault in faults if fault["arguments"] == ["heal"] and fault["time"] < call["start"])


def find_intervals(actions, end_action):
    """Returns (target, start, end) for each fault of actions. A heal ends the faults of every target."""
    return [(fault["arguments"][1], fault["time"],
             next(later["time"] for later in faults[index:] if later["arguments"] in ([end_action], [end_action, fault["arguments"][1]])))
            for index, fault in enumerate(faults) if fault["arguments"][0] in actions]


def collect_writes():
    """Returns one write per ID, with its first attempt's start and its first final answer."""
    attempts_by_id, writes = defaultdict(list), {}
    for call in calls:
        if call["label"] in ("write", "open", "drain"):
            attempts_by_id[call["body"]["id"]].append(call)
    for write_id, attempts in attempts_by_id.items():
        answers = [call for call in attempts if call["status"] in (200, 402)]
        require("single_outcome", len({(call["status"], call["response"]["reason"]) for call in answers}) == 1, attempts)
        parts = attempts[0]["path"].split("/")
        writes[write_id] = dict(min(answers, key=lambda call: call["end"]), start=min(call["start"] for call in attempts),
                                id=write_id, kind=parts[-1], parts=parts, account=parts[1] if parts[1:] else write_id)
    return writes


def compute_effects(write, writes):
    """Returns the change of each account's balance if write is confirmed."""
    body, account = write["body"], write["account"]
    match write["kind"]:
        case "accounts":
            return {account: body["opening_balance"]}
        case "deposits":
            return {account: body["amount"]}
        case "withdrawals":
            return {account: -body["amount"]}
        case "transfers":
            credits = {payee["to"]: payee["amount"] for payee in body.get("payees", [body])}
            return {account: -sum(credits.values()), **credits}
        case "captures":
            return {account: -body["amount"], writes[write["parts"][3]]["body"]["to"]: body["amount"]}
        case "refunds":
            return {account: -body["amount"], body["payer"]: body["amount"]}
    return {}


def check_answers():
    pauses = find_intervals(["pause"], "resume")
    for call in calls:
        expected = {"write": (200, 402), "drain": (200, 402), "conflict": (409,), "unused_id": (404,)}.get(call["label"], (200,))
        rule = call["label"] if call["label"] in ("conflict", "unused_id") else "valid_answer"
        require(rule, call["status"] in expected + (0, 429, 503, 504), call)
        if not any(node == call["node"] and start < call["end"] and call["start"] < end + 0.2 for node, start, end in pauses):
            require("deadline", call["end"] - call["start"] < 2.4, call["end"] - call["start"], call)
    for call in select_calls("own_read"):
        require("read_your_writes", int(call["response"]["balance"]) == call["expected"], call)
    for call in select_calls("snapshot"):
        accounts = call["response"]["accounts"]
        require("atomic_snapshot", sum(int(account["balance"]) for account in accounts) == 10_000 * len(accounts), call)
        for account in accounts:
            shares = [int(share) for share in account["rights"].values()]
            require("shares", min(shares) >= 0 and sum(shares) == int(account["available"]), account)
    for call in select_calls("audit") + select_calls("final_audit"):
        require("conservation", all(total["balance_sum"] == total["net_inflow"] for total in call["response"]["totals"]), call)
    for call in select_calls("drain", (200, 402)):
        require("exact_rights", call["status"] == call["expected"] and call["response"]["reason"] in ("", "insufficient_funds"), call)


def check_funds(writes, postings):
    for account, changes in postings.items():
        # The most that the balance can have been: a credit counts from its first attempt, a debit from its answer.
        balance = 0
        for _, amount in sorted((write["start"] if amount > 0 else write["end"], amount) for write, amount in changes):
            balance += amount
            require("no_overdraft", balance >= 0, account, balance)
    # The fault of one node only causes an election. It explains a refusal only together with another in its region.
    node_faults = find_intervals(["kill", "stop"], "start") + find_intervals(["pause"], "resume")
    outages = find_intervals(["isolate", "partition", "block", "loss"], "heal") + [
        (node, start, end) for node, start, end in node_faults
        if any(other != node and other[:2] == node[:2] and other_start < end and start < other_end
               for other, other_start, other_end in node_faults)]
    for write in writes.values():
        reason = write["response"]["reason"]
        if reason == "rights_unavailable":
            require("unavailable_needs_fault", any(start < write["end"] and write["start"] < end + 1 for _, start, end in outages), write)
        if reason == "insufficient_funds" and ".ring" in write["account"]:
            least_balance = sum(amount for other, amount in postings[write["account"]]
                                if (other["end"] < write["start"] if amount > 0 else other["start"] < write["end"]))
            require("no_false_refusal", least_balance < -compute_effects(write, writes)[write["account"]], least_balance, write)
        if expected_reason := write.get("expected_reason"):
            require(expected_reason, reason == expected_reason, write)
        elif ".payer" in write["account"] or write["kind"] in ("deposits", "voids", "freezes", "unfreezes"):
            require("always_confirmed", write["status"] == 200, write)
    for region, start, end in find_intervals(["isolate"], "heal"):
        require("isolated_region_pays", any(write["region"] == region and write["status"] == 200 and start < write["end"] < end
                                            for write in writes.values()), region, start, end)


def check_follow_ups(writes):
    captured, refunded = Counter(), Counter()
    for write in writes.values():
        amount = write["body"].get("amount", 0) * (write["status"] == 200)
        if write["kind"] == "captures" and "expected_reason" not in write:
            captured[write["parts"][3]] += amount
        elif write["kind"] == "refunds":
            refunded[write["body"]["payment_id"]] += amount
    for hold_id, amount in captured.items():
        require("captures_within_hold", amount == 800, hold_id, amount)
    for payment_id, amount in refunded.items():
        require("refunds_within_payment", amount <= 400 * (writes[payment_id]["status"] == 200), payment_id, amount)


def check_lookups(writes):
    for call in select_calls("lookup"):
        write, payment = writes[call["path"].split("/")[-1]], call["response"]
        expected = {"id": write["id"], "status": write["response"]["status"], "reason": write["response"]["reason"]}
        if write["status"] == 200:
            expected |= {"reference": write["body"].get("reference", ""), "metadata": write["body"].get("metadata", {})}
            if "amount" in write["body"]:
                expected["amount"] = str(write["body"]["amount"])
        require("lookup", expected == {field: payment[field] for field in expected}, expected, call)


def check_catch_up(postings):
    for count in record["net_counts"]:
        require("net_changes_used", count > 0)
    for call in select_calls("bulk_balances"):
        require("catch_up_convergence", compute_seconds_since_heal(call) < 5, call["region"], compute_seconds_since_heal(call))
        for account in call["response"]["accounts"]:
            expected = sum(amount for write, amount in postings[account["id"]] if write["start"] < call["start"])
            require("catch_up_balance", int(account["balance"]) == expected, call["region"], call["start"], expected, account)


def collect_postings(confirmed):
    postings = defaultdict(list)
    writes = {write["id"]: write for write in confirmed}
    for write in confirmed:
        for account, amount in compute_effects(write, writes).items():
            postings[account].append((write, amount))
    return postings


def check_final_state(confirmed, phase):
    balance_reads = select_calls("final_balances", phase=phase)
    require("all_regions_read", len(balance_reads) == 5, phase)
    confirmed = [write for write in confirmed if any(write["start"] < call["start"] for call in balance_reads)]
    postings = collect_postings(confirmed)
    require("equal_digests", len({call["response"]["digest"] for call in select_calls("final_audit", phase=phase)}) == 1, phase)
    pages = defaultdict(list)
    for call in (call for label in ("entries", "statement", "feed") for call in select_calls(label, phase=phase)):
        pages[call["label"], call["region"], call.get("account")] += call["response"].get("entries", call["response"].get("changes"))
    for call in select_calls("statement", phase=phase):
        require("statement_final", call["response"]["final"], call["path"])
    for call in balance_reads:
        region = call["region"]
        if phase == "healed":
            require("convergence", compute_seconds_since_heal(call) < 5, region)
        feed = Counter((change["account_id"], change["id"]) for change in pages["feed", region, None])
        expiries = Counter((write["account"], "") for write in confirmed if "timeout" in write["body"])
        require("feed_exactly_once", feed == expiries + Counter((write["account"], write["id"]) for write in confirmed), phase, region)
        for account in call["response"]["accounts"]:
            changes = postings[account["id"]]
            require("durability", (int(account["balance"]), account["held"]) == (sum(amount for _, amount in changes), "0"), phase, region, account)
            # record.py reads the history of only two bulk accounts.
            if ".bulk" in account["id"] and account["id"] not in ("us.bulk0", "us.bulk1"):
                continue
            expected = sorted((write["id"], amount) for write, amount in changes)
            for label in ("entries", "statement"):
                actual = sorted((entry["payment_id"], int(entry["amount"])) for entry in pages[label, region, account["id"]])
                require(label + "_exactly_once", actual == expected, phase, region, account["id"], set(actual) ^ set(expected))
            statement = pages["statement", region, account["id"]]
            require("equal_statements", statement == pages["statement", "us", account["id"]], region, account["id"])
            require("statement_not_negative", all(int(entry["balance"]) >= 0 for entry in statement), region, account["id"])


def main():
    writes = collect_writes()
    confirmed = [write for write in writes.values() if write["status"] == 200]
    postings = collect_postings(confirmed)
    check_answers()
    check_funds(writes, postings)
    check_follow_ups(writes)
    check_lookups(writes)
    check_catch_up(postings)
    for phase in ("healed", "restarted", "region_restored", "all_restored"):
        check_final_state(confirmed, phase)
    print("calls:", len(calls), "faults:", dict(Counter(fault["arguments"][0] for fault in faults)))
    print("outcomes:", dict(Counter(write["response"]["reason"] or "confirmed" for write in writes.values())))
    print("checks:", dict(check_counts))
    print("violations:", dict(violation_counts))
    sys.exit(bool(violation_counts))


if __name__ == "__main__":
    main()
