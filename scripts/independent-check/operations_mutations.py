#!/usr/bin/env python3
"""Shows that each rule of operations_check.py can fail, by planting one wrong answer at a time in a record.

Usage: operations_mutations.py RECORD_DIRECTORY. Exits with 1 if a rule that the record exercises has no mutation, or misses one.
"""
import sys
from collections.abc import Callable
from pathlib import Path

import remote_check
from ledger_api import Json, format_time
from operations_check import CHECKS
from operations_check_books import is_in_partition
from operations_history import OperationHistory, is_forwarding, load_operation_history
from remote_history import overlaps
from remote_mutations import Mutation, add_number, find_missed_rules

Condition = Callable[[Json], object]
# remote_mutations.py covers the rules of the checks that remote_check.py has.
OWN_CHECKS = [check for check in CHECKS if check not in remote_check.CHECKS and check.__name__ != "check_coverage"]


def refuse_with(reason: str) -> Callable[[Json], Json]:
    return lambda call: call | {"status": 402, "response": call["response"] | {"status": "refused", "reason": reason}}


def confirm_call(call: Json) -> Json:
    return call | {"status": 200, "response": call["response"] | {"status": "confirmed", "reason": ""}}


def update_items(condition: Condition, **fields: object) -> Callable[[list[Json]], list[Json]]:
    return lambda items: [item | fields if condition(item) else item for item in items]


def drop_first_item(condition: Condition) -> Callable[[list[Json]], list[Json]]:
    return lambda items: [item for item in items if item is not next(filter(condition, items))]


class MutationFinder:
    def __init__(self, history: OperationHistory) -> None:
        self.history = history

    def is_quiet(self, call: Json) -> bool:
        return not overlaps(call, self.history.disconnections + self.history.loss_periods, margin_seconds=10)

    def find_read(self, label: str, condition: Condition = bool) -> list[Json]:
        calls = [call for call in self.history.select_calls(label) if condition(call)]
        return (list(filter(self.is_quiet, calls)) or calls)[-1:]

    def find_write(self, condition: Condition, reason: str = "") -> list[Json]:
        """Returns the answered attempts of the first such write."""
        writes = [write for write in self.history.writes.values() if write["response"]["reason"] == reason and condition(write)]
        return [call for write in (list(filter(self.is_quiet, writes)) or writes)[:1] for call in self.history.attempts[write["id"]] if call["status"] in (200, 402)]

    def find_page(self, label: str, field: str, condition: Condition) -> list[Json]:
        """Returns a page of the first region, whose feed is the checker's reference."""
        return self.find_read(label, lambda call: call["region"] == self.history.regions[0] and any(map(condition, call["response"][field])))

    def mutate_items(self, rules: str, label: str, field: str, condition: Condition, **fields: object) -> Mutation:
        return Mutation(rules, self.find_page(label, field, condition), "response." + field, update_items(condition, **fields) if fields else drop_first_item(condition))

    def list_outcome_mutations(self) -> list[Mutation]:
        def is_transfer(write: Json) -> bool:
            return write["account"].endswith("-source")

        rules = {write["expected"][0]: write["response"]["reason"] for write in self.history.writes.values() if write.get("expected")}
        return [
            *(Mutation(rule, self.find_write(lambda write, rule=rule: rule in (write["expected"] or []), reason),  # type: ignore[misc]
                       "response.reason", "payee_mismatch") for rule, reason in rules.items()),
            Mutation("explicit_outcome", self.find_write(is_transfer), "status", 504),
            Mutation("single_outcome", self.find_read("repeat", lambda call: call["path"] == "transactions"), "response.transaction.legs.0.amount", add_number(1)),
            Mutation("lookup", self.find_read("lookup", lambda call: "transaction" in call["response"]), "response.transaction.legs.0.amount", add_number(1)),
            Mutation("no_overdraft", self.find_write(lambda write: write["path"].endswith("-empty/withdrawals"), "insufficient_funds"), "", confirm_call),
            Mutation("no_false_refusal", self.find_write(lambda write: write["path"].endswith("-contested/withdrawals")), "", refuse_with("insufficient_funds")),
            Mutation("unavailable_needs_partition", self.find_write(is_transfer), "", refuse_with("rights_unavailable")),
            Mutation("shares read_bounds atomic_transaction", self.find_read("snapshot"), "response.accounts.0.balance", add_number(10**7)),
            Mutation("atomic_transaction", [call for call in self.history.select_calls("snapshot") if overlaps(call, self.history.restores)][-1:],
                     "response.accounts.0.balance", add_number(1)),
            Mutation("replica_shows_write", self.find_read("account", lambda call: "rule" in call), "response.balance", add_number(-1)),
            Mutation("conservation equal_audits", self.find_read("audit", lambda call: "phase" in call), "response.totals.0.balance_sum", add_number(1)),
            Mutation("audit_payment_count", self.history.select_calls("audit", phase="final"), "response.payment_count", add_number(1)),
            Mutation("durability feed_rebuilds_account", self.find_read("balances"), "response.accounts.0.balance", add_number(1)),
            self.mutate_items("feed_exactly_once equal_change_ids whole_transaction_in_feed", "feed", "changes", lambda change: "-rich" in change["account_id"]
                              and "transaction" in change),
            self.mutate_items("change_has_timestamp", "feed", "changes", lambda change: change["kind"] == "deposit", time=format_time(0)),
            self.mutate_items("statement_exactly_once running_balance equal_statements", "statement", "entries", lambda entry: entry["kind"] == "deposit"),
        ]

    def list_transaction_mutations(self) -> list[Mutation]:
        def has_short_sweep(write: Json, role: str) -> bool:
            """Returns whether a payer of role has been emptied by the first leg, which is its only one."""
            if write["kind"] != "transactions" or role not in write["account"] or write["response"]["transaction"]["rights_unreachable"]:
                return False
            legs = write["response"]["transaction"]["legs"]
            return 0 < int(legs[0]["amount"]) < int(legs[0]["requested_amount"]) and all(leg["from"] != write["account"] for leg in legs[1:])

        def shift_to_remainder(legs: list[Json]) -> list[Json]:
            return [legs[0] | {"amount": "0"}, legs[1] | {"amount": legs[2]["amount"]}, legs[2]]

        wallet_payments = [call for call in self.history.select_calls("write") if call["path"] == "transactions" and "-wallet" in call["body"]["legs"][0]["from"]]
        overdraft = self.find_write(lambda write: has_short_sweep(write, "-wallet"))
        return [
            Mutation("transaction_outcome", overdraft, "response.transaction.legs.0.to", "us.other"),
            Mutation("leg_amounts", overdraft, "response.transaction.legs.1.amount", add_number(1)),
            Mutation("unreachable_needs_partition", overdraft, "response.transaction.rights_unreachable", True),
            Mutation("shortfall_empties_payer", wallet_payments, "response.transaction.legs", shift_to_remainder),
            Mutation("predicted_amounts", self.find_write(lambda write: has_short_sweep(write, "-solo")), "response.transaction.legs.0.amount", add_number(-1)),
            Mutation("frozen_balance_constant", [call for call in self.history.select_calls("account") if "freeze_id" in call][::2], "response.balance", add_number(-1)),
        ]

    def list_recovery_mutations(self) -> list[Mutation]:
        history, lost_regions = self.history, [restore.target for restore in self.history.restores]
        durable_writes = [write for write in history.confirmed if "funding_id" in write and write["owner"] in lost_regions
                          and write["response"]["replicated_regions"] and write["end"] < history.restores[0].start]
        unreplicated = [call for call in history.calls_by_label["write"] if call["response"].get("details", {}).get("cause") == "not_replicated"]
        return [
            Mutation("replicated_regions", self.find_write(lambda write: write["response"]["replicated_regions"]), "response.replicated_regions", lambda names: names[:1]),
            Mutation("isolated_region_never_replicates", unreplicated, "response", {"status": "confirmed", "replicated_regions": history.regions}),
            *(Mutation("survives_without_replay", history.select_calls("surviving_feed"), "response.changes",
                       update_items(lambda change, lost_id=write[field]: change["id"] == lost_id, id="us.other"))  # type: ignore[misc]
              for write in durable_writes[-1:] for field in ("id", "funding_id")),
            Mutation("outcome_survives", history.select_calls("survivor"), "status", 404),
            Mutation("open_needs_replay", history.calls_by_label["early_open"], "status", 0),
            Mutation("replay_is_complete", history.calls_by_label["replay"], "response.counts", lambda counts: counts | {"unfunded": 1}),
            Mutation("replay_applies_once", history.calls_by_label["second_replay"], "response.counts", lambda counts: counts | {"applied": 1}),
            *(Mutation("replay_infers_once inferred_forwarding_is_needed", history.calls_by_label["replay"], "response", lambda response, closure=closure: response | {
                "inferred_forwardings": [{"account_id": closure["account"], "successor": closure["body"]["successor"], "amount": str(2**62),
                                          "deficit_account_id": closure["body"]["successor"]}]})
              for closure, *_ in list(history.closures.values())[:1]),
        ]

    def list_closure_and_repeat_mutations(self) -> list[Mutation]:
        history = self.history

        def is_closed(account: Json) -> bool:
            return "closure" in account and not account["frozen"]

        def is_duplicate(change: Json) -> bool:
            return change["kind"] == "duplicate" and not change["reason"]

        def execute_anew(call: Json) -> Json:
            return call | {"body": call["body"] | {"id": call["request_id"]}, "response": call["response"] | {"id": call["request_id"]}}

        frozen_ids = [account["id"] for call in history.select_calls("balances") for account in call["response"]["accounts"] if "closure" in account and account["frozen"]]
        repeats = [call for call in history.select_calls("write") if call.get("request_id", call["body"]["id"]) != call["body"]["id"]]
        return [
            self.mutate_items("forwarding_follows_closure", "feed", "changes", is_forwarding, related_id="us.other"),
            self.mutate_items("frozen_account_keeps_money", "feed", "changes", is_forwarding, account_id=next(iter(frozen_ids), "")),
            self.mutate_items("latest_closure_holds", "balances", "accounts", is_closed, closure=None),
            self.mutate_items("closed_account_is_empty", "balances", "accounts", is_closed, balance="1"),
            self.mutate_items("summarized_forwarding_balances", "feed", "changes",
                              lambda change: change["kind"] == "summary" and change["account_id"] in history.summarized_forwardings, amount="1"),
            Mutation("atomic_forwarding", self.find_read("closure_group"), "response.accounts.1.balance", add_number(-18_000)),
            Mutation("repeat_keeps_name", repeats[:1], "response.id", "us.other"),
            Mutation("seen_write_is_not_repeated follow_up_decided_once", repeats, "", execute_anew),
            self.mutate_items("duplicates_in_feed", "feed", "changes", is_duplicate),
            self.mutate_items("duplicates_in_feed", "feed", "changes", lambda change: change["reason"] == "hold_closed"),
            self.mutate_items("duplicate_follows_writes", "feed", "changes", is_duplicate, related_id="us.other"),
            Mutation("duplicate_lookup", self.find_read("duplicate_lookup", lambda call: "duplicate_of" in call["response"]), "response.duplicate_of", "us.other"),
        ]

    def list_books_mutations(self) -> list[Mutation]:
        history = self.history
        listing = self.find_read("listing", lambda call: "phase" in call and call["response"]["accounts"] and not call["response"]["next_page_token"])
        page = self.find_read("consumer", lambda call: call["partition"] == "0/3" and len(call["response"]["changes"]) > 1)
        rewinds = [call for call in history.calls_by_label["consumer"] if call["status"] == 400]
        start_rewinds = [call for call in history.calls_by_label["feed_start"] if call["status"] == 400][-1:]
        exports = history.calls_by_label["export"]
        foreign_account = next(account for account in history.postings if not is_in_partition(account, "0/3"))
        return [
            Mutation("listing_partition", listing, "response.accounts", lambda accounts: accounts + accounts[:1]),
            Mutation("final_listing", listing, "response.accounts", lambda accounts: accounts[1:]),
            Mutation("final_listing", listing, "response.accounts.0.balance", add_number(1)),
            Mutation("past_time_is_readable", self.find_read("past_balance"), "status", 400),
            Mutation("idle_listing_is_final", listing, "response.final", False),
            Mutation("listing_has_own_writes", history.select_calls("listing"), "response.accounts", update_items(lambda account: "-counter" in account["id"], balance="0")),
            Mutation("final_balance", self.find_read("past_balance", lambda call: call["response"]["final"]), "response.balance", add_number(1)),
            Mutation("not_final_across_partition", history.select_calls("past_balance"), "response.final", True),
            Mutation("export_waits_for_finality", [call for call in exports if call["status"]], "file", ""),
            Mutation("export_succeeds", exports[-1:], "mode", 0o644),
            Mutation("final_export equal_exports", exports[-1:], "file", lambda text: text.replace(",USD,0", ",USD,1", 1)),
            Mutation("rewind_time", rewinds[-1:], "response.details.rewind.time", format_time(0)),
            Mutation("rewind_time", rewinds[-1:], "response.details.rewind.time", format_time(history.calls[-1]["end"])),
            Mutation("start_rewind_needs_loss", start_rewinds, "start_time", format_time(history.calls[-1]["end"])),
            Mutation("start_rewind_time", start_rewinds, "response.details.rewind.time", format_time(0)),
            Mutation("start_rewind_time", start_rewinds, "response.details.rewind.time", format_time(history.calls[-1]["end"])),
            Mutation("invalid_cursor_rejected", rewinds[:1], "status", 503),
            Mutation("invalid_cursor_rejected", [call for call in rewinds if call["response"]["details"]["cause"] == "feed_restored"], "status", 503),
            Mutation("final_time_holds", page, "response.changes.0.time", format_time(0)),
            Mutation("feed_partition", page, "response.changes.0.account_id", foreign_account),
            Mutation("consumer_has_whole_feed", page, "response.changes", lambda changes: changes[1:]),
            Mutation("partition_keeps_order", history.select_calls("consumer"), "response.changes", lambda changes: changes[::-1]),
            Mutation("final_time_advances", history.select_calls("consumer", phase="final"), "response.final_time", format_time(0)),
            self.mutate_items("feed_from_start_time", "feed_suffix", "changes", bool),
        ]


def main() -> None:
    history = load_operation_history(Path(sys.argv[1]))
    finder = MutationFinder(history)
    mutations = [*finder.list_outcome_mutations(), *finder.list_transaction_mutations(), *finder.list_recovery_mutations(),
                 *finder.list_closure_and_repeat_mutations(), *finder.list_books_mutations()]
    sys.exit(bool(find_missed_rules(history, OWN_CHECKS, mutations)))


if __name__ == "__main__":
    main()
