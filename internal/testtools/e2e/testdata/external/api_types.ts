// Compiles only if the types that openapi-typescript generates into schema.d.ts have the API's required fields.
import type { components } from "./schema.js";

type Schemas = components["schemas"];

export const toOnePayee: Schemas["LedgerTransferBody"] = { id: "us.1", to: "us.bob", amount: "1" };
export const toPayees: Schemas["LedgerTransferBody"] = { id: "us.1", payees: [{ to: "us.bob", amount: "1" }] };
// @ts-expect-error id is required.
export const withoutID: Schemas["LedgerTransferBody"] = { to: "us.bob", amount: "1" };
// @ts-expect-error A transfer needs to and amount, or payees.
export const withoutPayee: Schemas["LedgerTransferBody"] = { id: "us.1" };
export const splitCapture: Schemas["LedgerCaptureHoldBody"] = { id: "us.1", payees: [{ to: "us.bob", amount: "1" }] };

export function getStatus(response: Schemas["v1WriteResponse"]): "confirmed" | "refused" {
  return response.status;
}
