export * from "./errors.js";
export * from "./generated/escrowdb/v1/ledger_pb.js";
export { Client, type RequestOf } from "./client.js";
export { loadEndpoints, type Endpoints, type NodeEndpoint } from "./endpoints.js";
export { mintFollowUpId } from "./ids.js";
export type { CallOptions, ClientOptions } from "./options.js";
export { mergeTokens } from "./tokens.js";
