import { randomBytes } from "node:crypto";
import { create, toBinary } from "@bufbuild/protobuf";
import xxhash, { type XXHashAPI } from "xxhash-wasm";
import { AttemptError } from "./attempt-error.js";
import { GetGatewayRoutesRequestSchema, Ledger, type GatewayRoutes } from "./generated/escrowdb/v1/ledger_pb.js";
import type { Node } from "./node.js";

const RETRY_DELAY_MS = 1000;
const MIN_REFRESH_MS = 200;

/** Loads in the background, since a top-level await would keep CommonJS programs from requiring the package. */
let hasher: XXHashAPI | undefined;
void xxhash().then((loaded) => (hasher = loaded));

/** One client's gateway for each shard of a region (docs/api.md, "Gateway routes"). */
export class Routes {
  #names: string[] = [];
  #refreshTime = 0;
  readonly #body = toBinary(GetGatewayRoutesRequestSchema, create(GetGatewayRoutesRequestSchema, { clientId: randomBytes(8).readBigUInt64LE() }));

  constructor(private readonly onChange: () => void) {}

  includes(node: Node): boolean {
    return this.#names.includes(node.endpoint.name);
  }

  getGatewayName(accountId: string): string | undefined {
    if (!hasher || accountId === "" || this.#names.length === 0) return undefined;
    return this.#names[Number((hasher.h64(accountId) * BigInt(this.#names.length)) >> 64n)];
  }

  /** Only a call triggers it, so an idle client asks for nothing. */
  refreshIfDue(source: Node, timeoutMs: number): void {
    if (performance.now() < this.#refreshTime) return;
    this.#refreshTime = Infinity;
    source.startUnaryCall({ method: Ledger.method.getGatewayRoutes, body: this.#body, headers: {} }, timeoutMs, (outcome) => {
      const routes = outcome instanceof AttemptError ? undefined : (outcome.message as GatewayRoutes);
      this.#refreshTime = performance.now() + Math.max(routes?.refreshMs ?? RETRY_DELAY_MS, MIN_REFRESH_MS);
      if (routes && routes.gateways.join() !== this.#names.join()) {
        this.#names = routes.gateways;
        this.onChange();
      }
    });
  }
}
