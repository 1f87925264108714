// Runs the card flow through a client that was generated from the OpenAPI document.
// Usage: node card_flow.js CLIENT_FILE URL PAYER PAYEE, with the token in $TOKEN.
import assert from "node:assert/strict";

const [clientFile, baseUrl, payer, payee] = process.argv.slice(2);
const { Api } = await import(clientFile);
const headers = { Authorization: `Bearer ${process.env.TOKEN}`, "Request-Timeout": "30s" };
const { v1: ledger } = new Api({ baseUrl, baseApiParams: { headers } });
const amount = "9007199254740993";

async function requireConfirmed(call) {
  assert.equal((await call).data.status, "confirmed");
}

await requireConfirmed(ledger.ledgerCreateAccount({ id: payer, currency: "USD", opening_balance: amount }));
await requireConfirmed(ledger.ledgerCreateAccount({ id: payee, currency: "USD" }));
await requireConfirmed(ledger.ledgerCreateHold(payer, { id: "us.hold", to: payee, amount, timeout: "600s" }));
assert.equal((await ledger.ledgerGetAccount(payer)).data.held, amount);
await assert.rejects(
  ledger.ledgerWithdraw(payer, { id: "us.withdrawal", amount: "1" }),
  (response) => response.status === 402 && response.error.reason === "insufficient_funds",
);
await requireConfirmed(ledger.ledgerCaptureHold(payer, "us.hold", { id: "us.capture", amount }));
assert.equal((await ledger.ledgerGetHold(payer, "us.hold")).data.state, "captured");
await requireConfirmed(ledger.ledgerRefund(payee, { id: "us.refund", payer, payment_id: "us.capture", amount: "2" }));
const { data: statement } = await ledger.ledgerGetStatement(payee, { start_time: "2020-01-01T00:00:00Z" });
assert.deepEqual(statement.entries.map((entry) => entry.balance), ["0", amount, "9007199254740991"]);

const [guest, hotel, fees] = ["guest", "hotel", "fees"].map((name) => `${payer}-${name}`);
const requireRefused = (call, reason) => assert.rejects(call, (response) => response.error.reason === reason);
for (const id of [guest, hotel, fees]) {
  await requireConfirmed(ledger.ledgerCreateAccount({ id, currency: "USD", opening_balance: id === guest ? "1000" : "0" }));
}
await requireConfirmed(ledger.ledgerCreateHold(guest, { id: "us.stay", to: hotel, amount: "300", timeout: "600s" }));
const { data: firstHold } = await ledger.ledgerGetHold(guest, "us.stay");
await requireConfirmed(ledger.ledgerAdjustHold(guest, "us.stay", { id: "us.raise", amount: "500", timeout: "86400s" }));
await requireConfirmed(ledger.ledgerAdjustHold(guest, "us.stay", { id: "us.lower", amount: "400" }));
const { data: adjustedHold } = await ledger.ledgerGetHold(guest, "us.stay");
assert.equal(adjustedHold.remaining, "400");
assert.ok(Date.parse(adjustedHold.expire_time) - Date.parse(firstHold.expire_time) > 80_000_000);
const payees = [{ to: hotel, amount: "440" }, { to: fees, amount: "10" }];
await requireConfirmed(ledger.ledgerCaptureHold(guest, "us.stay", { id: "us.checkout", payees, allow_excess: true }));
assert.equal((await ledger.ledgerGetPayment(guest, "us.checkout")).data.excess, "50");

await requireConfirmed(ledger.ledgerCreateHold(guest, { id: "us.fuel", to: hotel, amount: "100", timeout: "0.000000001s" }));
while ((await ledger.ledgerGetHold(guest, "us.fuel")).data.state !== "expired");
await requireRefused(ledger.ledgerCaptureHold(guest, "us.fuel", { id: "us.too-high", amount: "551", allow_excess: true }), "insufficient_funds");
await requireConfirmed(ledger.ledgerCaptureHold(guest, "us.fuel", { id: "us.presentment", amount: "60", allow_excess: true }));

await requireConfirmed(ledger.ledgerVoidHold(guest, "us.late", { id: "us.reversal", allow_missing: true }));
await requireRefused(ledger.ledgerCreateHold(guest, { id: "us.late", to: hotel, amount: "1" }), "hold_closed");
const { data: { accounts } } = await ledger.ledgerBatchGetAccounts(":batchGet", { ids: [guest, hotel, fees] });
assert.deepEqual(accounts.map((account) => account.available), ["490", "500", "10"]);
