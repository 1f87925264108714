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
