// Runs the reads of an auditor and a support agent through a client that was generated from the OpenAPI document.
// Usage: node books.js CLIENT_FILE PAYER PAYEE URL..., with one URL per region and the token in $TOKEN.
import assert from "node:assert/strict";

const [clientFile, payer, payee, ...urls] = process.argv.slice(2);
const { Api } = await import(clientFile);
const headers = { Authorization: `Bearer ${process.env.TOKEN}`, "Request-Timeout": "30s" };
const ledgers = urls.map((baseUrl) => new Api({ baseUrl, baseApiParams: { headers } }).v1);
const [ledger] = ledgers;
const listIds = (items) => items.map((item) => item.id ?? item.payment_id);

await ledger.ledgerCreateAccount({ id: payer, currency: "XTS", opening_balance: "1000" });
await ledger.ledgerCreateAccount({ id: payee, currency: "XTS" });
await ledger.ledgerTransfer(payer, { id: "us.order", to: payee, amount: "300" });
const { time } = (await ledger.ledgerGetPayment(payer, "us.order")).data;
await ledger.ledgerRefund(payee, { id: "us.refund", payer, payment_id: "us.order", amount: "100" });
await ledger.ledgerDeposit(payer, { id: "us.deposit", amount: "50" });
await ledger.ledgerCreateHold(payer, { id: "us.open", to: payee, amount: "20" });
await ledger.ledgerCreateHold(payer, { id: "us.closed", to: payee, amount: "30" });
await ledger.ledgerVoidHold(payer, "us.closed", { id: "us.void" });
await assert.rejects(ledger.ledgerWithdraw(payer, { id: "us.refused", amount: "900" }));

assert.deepEqual(listIds((await ledger.ledgerListHolds(payer)).data.holds), ["us.open"]);
assert.deepEqual(listIds((await ledger.ledgerListRefunds(payer, "us.order")).data.refunds), ["us.refund"]);
const { data: refusal } = await ledger.ledgerGetPayment(payer, "us.refused");
assert.deepEqual([refusal.reason, refusal.amount, refusal.amount_limit], ["insufficient_funds", "900", "830"]);
for (const listEntries of [ledger.ledgerListEntries, ledger.ledgerGetStatement]) {
  assert.deepEqual(listIds((await listEntries(payer, { newest_first: true })).data.entries), ["us.deposit", "us.refund", "us.order", payer]);
}

const changes = [];
for (let query = { start_time: time }, page = { has_more: true }; page.has_more; query = { cursor: page.next_cursor }) {
  page = (await ledger.ledgerListChanges(query)).data;
  changes.push(...page.changes.filter((change) => [payer, payee].includes(change.account_id)));
}
assert.deepEqual(listIds(changes).sort(), ["us.closed", "us.deposit", "us.open", "us.order", "us.refund", "us.void"]);

const audits = await Promise.all(ledgers.map(async (regionLedger) => {
  for (let attempt = 0; attempt < 600; attempt++) {
    const { data: audit } = await regionLedger.ledgerGetAudit({ time });
    if (audit.final) return audit;
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  assert.fail(`the audit at ${time} did not become final`);
}));
for (const audit of audits) assert.deepEqual(audit, audits[0]);
assert.equal(audits[0].time, time);
assert.deepEqual(audits[0].totals.find((total) => total.currency === "XTS"), { currency: "XTS", balance_sum: "1000", net_inflow: "1000" });
await ledger.ledgerVoidHold(payer, "us.open", { id: "us.last-void" });
