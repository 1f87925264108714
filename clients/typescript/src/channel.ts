import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";
import { fromBinary, type DescMethod, type Message } from "@bufbuild/protobuf";
import { Client as GrpcClient, credentials, Metadata, status, type ClientDuplexStream, type StatusObject } from "@grpc/grpc-js";
import { AttemptError } from "./attempt-error.js";
import { getHost, usesTls, type Endpoints } from "./endpoints.js";
import { Ledger, ResultBatchSchema, type ResultBatch } from "./generated/escrowdb/v1/ledger_pb.js";
import { ChannelSockets, SCHEME } from "./sockets.js";

const CHANNEL_OPTIONS = {
  // Otherwise a new channel would get the hung connection of the one that it replaces.
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.max_receive_message_length": 64 << 20,
  "grpc-node.flow_control_window": 16 << 20,
};

/** What all channels of one region share. */
export interface ChannelSettings {
  readonly endpoints: Endpoints;
  readonly regionName: string;
  readonly revokedSerialNumbers: ReadonlySet<string>;
}

export interface UnaryRequest {
  readonly method: DescMethod;
  readonly body: Uint8Array;
  readonly headers: Record<string, string>;
}

export interface UnaryResponse {
  readonly message: Message;
  readonly trailer: Metadata;
}

function toBuffer(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

function getPath(method: DescMethod): string {
  return `/${Ledger.typeName}/${method.name}`;
}

/** One gRPC connection with its credentials. */
export class Channel {
  /** That of the node's certificate, once the handshake has shown it. */
  serialNumber = "";
  readonly sockets: ChannelSockets;
  readonly #client: GrpcClient;

  constructor(
    private readonly nodeName: string,
    address: string,
    private readonly settings: ChannelSettings,
  ) {
    const host = getHost(address) ?? "";
    const authority = settings.endpoints.ca_certificate;
    const channelCredentials = usesTls(settings.endpoints, address)
      ? credentials.createSsl(authority ? Buffer.from(authority) : null, null, null, {
          checkServerIdentity: (_, certificate) => {
            this.serialNumber = certificate.serialNumber.toLowerCase().padStart(40, "0");
            return settings.revokedSerialNumbers.has(this.serialNumber)
              ? new Error(`certificate ${this.serialNumber} is revoked`)
              : checkServerIdentity(host, certificate);
          },
        })
      : credentials.createInsecure();
    // grpc-js would send an IP address as the TLS server name, which Node.js deprecates. The certificate is still checked against host.
    const nameOptions = isIP(host) === 0 ? {} : { "grpc.ssl_target_name_override": "escrowdb", "grpc.default_authority": address };
    this.sockets = new ChannelSockets(channelCredentials);
    this.#client = new GrpcClient(`${SCHEME}:${address}`, channelCredentials, { ...CHANNEL_OPTIONS, ...nameOptions, ...this.sockets.options });
  }

  openStream(): ClientDuplexStream<Uint8Array, ResultBatch> {
    const metadata = this.#newMetadata({ "accept-pace": "true", "accept-not-serving": "true", "batch-interval": "1ms" });
    return this.#client.makeBidiStreamRequest(getPath(Ledger.method.execute), toBuffer, (data) => fromBinary(ResultBatchSchema, data), metadata);
  }

  /** Starts a call, and returns the function that cancels it. `onHeader` runs when the response begins. */
  startUnaryCall(request: UnaryRequest, onHeader: () => void, done: (outcome: UnaryResponse | AttemptError) => void): () => void {
    const { method, body, headers } = request;
    let message: Message | undefined;
    let failure: StatusObject | null = null;
    const metadata = this.#newMetadata({ ...headers, "accept-large-response": "true" });
    const decode = (data: Buffer): Message => fromBinary(method.output, data);
    const call = this.#client.makeUnaryRequest(getPath(method), toBuffer, decode, body, metadata, (error, response) => {
      [failure, message] = [error, response];
    });
    call.on("metadata", onHeader).on("status", (result: StatusObject) => {
      done(message && result.code === status.OK ? { message, trailer: result.metadata } : AttemptError.fromStatus(this.nodeName, failure ?? result));
    });
    return () => call.cancel();
  }

  close(): void {
    this.#client.close();
    this.sockets.close();
  }

  #newMetadata(headers: Record<string, string>): Metadata {
    const metadata = new Metadata();
    metadata.set("authorization", `Bearer ${this.settings.endpoints.token}`);
    // Any other name is a label of the endpoints file, and may be invalid in a header.
    if (/^[\w.-]+$/.test(this.settings.regionName)) metadata.set("expected-region", this.settings.regionName);
    for (const [name, value] of Object.entries(headers)) metadata.set(name, value);
    return metadata;
  }
}
