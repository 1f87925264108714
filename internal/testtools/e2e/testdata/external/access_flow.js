// Runs rights regions, hints, freezes and token scopes through a client that was generated from the OpenAPI document.
// Usage: node access_flow.js CLIENT_FILE URL ACCOUNT, with a token named after each scope in $FUNDING, $PAYMENTS and $FREEZES.
import assert from "node:assert/strict";

const [clientFile, baseUrl, account] = process.argv.slice(2);
const { Api } = await import(clientFile);
const [funding, payments, freezes] = ["FUNDING", "PAYMENTS", "FREEZES"].map((variable) => {
  const headers = { Authorization: `Bearer ${process.env[variable]}`, "Request-Timeout": "30s" };
  return new Api({ baseUrl, baseApiParams: { headers } }).v1;
});
const getAccount = async () => (await payments.ledgerGetAccount(account)).data;
const requireDenied = (call) => assert.rejects(call, (response) => response.status === 403);

const opening = { id: account, currency: "USD", opening_balance: "1000000", rights_regions: ["us"] };
await requireDenied(payments.ledgerCreateAccount(opening));
assert.equal((await funding.ledgerCreateAccount(opening)).data.token_name, "funding");
assert.equal((await getAccount()).rights.us, "1000000");
await requireDenied(freezes.ledgerDeposit(account, { id: "us.deposit", amount: "1" }));
await funding.ledgerDeposit(account, { id: "us.deposit", amount: "1" });
assert.equal((await payments.ledgerGetPayment(account, "us.deposit")).data.token_name, "funding");

await payments.ledgerSetRightsRegions(account, { id: "us.move", rights_regions: ["eu", "us"] });
await payments.ledgerSetPlacementHint(account, { region: "ap", amount: "500" });
const { rights_regions: regions, placement_hints: hints } = await getAccount();
assert.deepEqual([regions, hints.map((hint) => [hint.region, hint.amount])], [["eu", "us"], [["ap", "500"]]]);

await freezes.ledgerFreezeAccount(account, { id: "us.sanctions" });
await freezes.ledgerFreezeAccount(account, { id: "us.stolen-card" });
await requireDenied(payments.ledgerUnfreezeAccount(account, { id: "us.denied", freeze_id: "us.sanctions" }));
await assert.rejects(freezes.ledgerUnfreezeAccount(account, { id: "us.unnamed" }), (response) => response.error.reason === "freeze_id_required");
await freezes.ledgerUnfreezeAccount(account, { id: "us.card-found", freeze_id: "us.stolen-card" });
assert.deepEqual((await getAccount()).freezes.map((freeze) => [freeze.id, freeze.token_name]), [["us.sanctions", "freezes"]]);
assert.deepEqual((await freezes.ledgerUnfreezeAccount(account, { id: "us.cleared" })).data.lifted_freeze_ids, ["us.sanctions"]);

const { changes } = (await payments.ledgerListConfigurationChanges()).data;
assert.equal(changes.findLast((change) => change.description.startsWith('create token "freezes"')).token_name, "admin");
