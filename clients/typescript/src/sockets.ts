import type { Socket } from "node:net";
import { experimental, type ChannelCredentials, type ChannelOptions } from "@grpc/grpc-js";

/** The scheme of a channel's target, whose path is an address. */
export const SCHEME = "escrowdb";
const SIGNAL_OPTION = "escrowdb.signal";

/** grpc-js passes an address to `net.connect` as its options. So that looks the name up, and the signal ends the socket in any state. */
class AbortableResolver implements experimental.Resolver {
  readonly #address: experimental.SubchannelAddress & { signal: AbortSignal };
  #hasResult = false;

  constructor(
    target: experimental.GrpcUri,
    private readonly listener: experimental.ResolverListener,
    options: ChannelOptions,
  ) {
    const { host = "", port = 0 } = experimental.splitHostPort(target.path) ?? {};
    this.#address = { host, port, signal: options[SIGNAL_OPTION] as AbortSignal };
  }

  static getDefaultAuthority(target: experimental.GrpcUri): string {
    return target.path;
  }

  updateResolution(): void {
    if (this.#hasResult) return;
    this.#hasResult = true;
    process.nextTick(() => {
      if (this.#hasResult) this.listener(experimental.statusOrFromValue([{ addresses: [this.#address] }]), {}, null, "");
    });
  }

  destroy(): void {
    this.#hasResult = false;
  }
}

experimental.registerResolver(SCHEME, AbortableResolver);

/** The sockets of one channel. grpc-js does not expose them, and its `close` leaves one open whose handshake is pending. */
export class ChannelSockets {
  readonly #closing = new AbortController();
  #isClosed = false;
  /** After a GOAWAY, there are several. */
  readonly #sockets = new Set<Socket>();
  /** To be added to the channel's options. */
  readonly options: ChannelOptions = { [SIGNAL_OPTION]: this.#closing.signal };

  /** Modifies `credentials`, which no other channel may use. */
  constructor(credentials: ChannelCredentials) {
    const createConnector = credentials._createSecureConnector.bind(credentials);
    credentials._createSecureConnector = (...parameters) => {
      const connector = createConnector(...parameters);
      const connect = connector.connect.bind(connector);
      // grpc-js connects once more if the channel is closed during a back-off.
      connector.waitForReady = () => (this.#isClosed ? Promise.reject(new Error("the channel is closed")) : Promise.resolve());
      connector.connect = (socket) => {
        this.#sockets.add(socket);
        // The abort is an error event, which must have a listener in every state of the handshakes.
        return connect(socket.on("error", () => undefined).on("close", () => this.#sockets.delete(socket)));
      };
      return connector;
    };
  }

  /** Returns the bytes that the open sockets have received. */
  getReceivedSize(): number {
    return [...this.#sockets].reduce((sum, socket) => sum + socket.bytesRead, 0);
  }

  close(): void {
    this.#isClosed = true;
    // `net.connect` leaks its socket if the signal has aborted already, and it follows `waitForReady` within the same turn of the event loop.
    setImmediate(() => this.#closing.abort());
  }
}
