/** A session with a match through relays, driven by the event loop. */

import { Connection, type DisconnectReason } from "./connection.js";
import { RelaySet, type WebSocketConstructor } from "./relays.js";
import { MAX_MESSAGE_BYTES } from "./streams.js";
import { parseToken, type Port } from "./token.js";

/** It is read at import, so that an application can replace the global with a class of this package. */
const NativeWebSocket = (globalThis as { WebSocket?: WebSocketConstructor }).WebSocket;

/** What a session reports. No handler is called before the constructor has returned. */
export interface SessionHandlers {
  /** The join is committed. This precedes every update. */
  onConnect?: () => void;
  /** The next datagram, or the next segment of the TCP stream. */
  onUpdate?: (payload: Uint8Array<ArrayBuffer>) => void;
  /** The program has ended its direction of the TCP stream. */
  onUpdateEnd?: () => void;
  /** The program has read the first `inputCount` inputs, which makes room for further ones. */
  onAcknowledge?: (inputCount: number) => void;
  /** The last call. It follows every update that has arrived. */
  onDisconnect?: (reason: DisconnectReason) => void;
}

export interface SessionOptions extends SessionHandlers {
  /** A connect token. */
  token: string;
  /** The `wss:` URLs of the relays, the preferred one first. */
  relays: string[];
  /** The port to join. The default is the first of the token. */
  port?: Port | undefined;
  /** The time within which the join must be accepted. The default is 30 s. */
  joinTimeoutMilliseconds?: number;
  /** The longest silence of the match. The default is 15 minutes. */
  silenceTimeoutMilliseconds?: number;
  /** The class for connections to relays. The default is the global `WebSocket`. */
  webSocketClass?: WebSocketConstructor;
}

/** Updates arrive once and in order, and inputs are applied once and in order, across failovers and changes of relay. */
export class MatchSession {
  readonly #handlers: SessionHandlers;
  readonly #port: Port;
  readonly #connection: Connection;
  readonly #relays: RelaySet;
  #timer: { handle: ReturnType<typeof setTimeout>; deadline: number } | undefined;
  #isPollQueued = false;
  #reportedState: "joining" | "connected" | "disconnected" = "joining";
  #reportedInputCount = 0;

  /**
   * Starts to join.
   * @throws TypeError if the token or another option is invalid.
   */
  constructor(options: SessionOptions) {
    const token = parseToken(options.token);
    const port = options.port ?? token.ports[0];
    if (!port || !token.ports.some((it) => it.transport === port.transport && it.number === port.number)) {
      throw new TypeError(
        `the token does not open port ${JSON.stringify(port)}; it opens ${JSON.stringify(token.ports)}`,
      );
    }
    if (token.agents.length === 0) throw new TypeError("the connect token lists no agent address");
    if (options.relays.length === 0 || !options.relays.every((url) => /^wss?:$/.test(new URL(url).protocol))) {
      throw new TypeError(`relays is ${JSON.stringify(options.relays)}; expected one or more ws: or wss: URLs`);
    }
    const webSocketClass = options.webSocketClass ?? NativeWebSocket;
    if (!webSocketClass) throw new TypeError("there is no global WebSocket; set webSocketClass");
    this.#handlers = options;
    this.#port = port;
    this.#connection = new Connection(performance.now(), token, crypto.getRandomValues(new Uint8Array(16)), {
      port,
      joinTimeout: options.joinTimeoutMilliseconds ?? 30_000,
      silenceTimeout: options.silenceTimeoutMilliseconds ?? 15 * 60_000,
    });
    this.#relays = new RelaySet(options.relays, this.#connection, webSocketClass, () => this.#pollSession());
    this.#relays.maintainLinks(performance.now());
    this.#queuePoll();
  }

  /** The number of inputs that the program has read, on a commit quorum. */
  get acknowledgedInputCount(): number {
    return this.#connection.inputs.acknowledgedCount;
  }

  /** Whether the inputs are not finished, and the session is neither closing nor over. */
  get acceptsInputs(): boolean {
    return this.#connection.acceptsInputs;
  }

  /** The latest epoch from which a packet has arrived. It increases with each failover. */
  get epoch(): number {
    return this.#connection.epoch;
  }

  /** The URL of the relay that carries the inputs, if one is connected. */
  get relay(): string | undefined {
    return this.#relays.activeUrl;
  }

  /**
   * Queues a datagram or a segment of the TCP stream, also before the join is accepted.
   * @returns The number of inputs so far, or `undefined` if 256 KiB are unacknowledged. Send it again then.
   * @throws RangeError if the length of `payload` is invalid, and Error unless `acceptsInputs`.
   */
  sendInput(payload: Uint8Array): number | undefined {
    const minLength = this.#port.transport === "tcp" ? 1 : 0;
    if (payload.length < minLength || payload.length > MAX_MESSAGE_BYTES) {
      throw new RangeError(`the payload has ${payload.length} bytes; expected ${minLength} to ${MAX_MESSAGE_BYTES}`);
    }
    this.#prepareInput();
    return this.#connection.inputs.hasCapacity(payload.length) ? this.#connection.inputs.pushFrame(payload) : undefined;
  }

  /** Ends the inputs of a TCP stream. The end counts as an input. */
  finishInput(): number {
    if (this.#port.transport !== "tcp") throw new Error("the inputs of a UDP port cannot be finished");
    this.#prepareInput();
    this.#connection.isInputFinished = true;
    return this.#connection.inputs.pushFrame("end");
  }

  /** Leaves the match once all inputs are acknowledged, or after 5 s. `onDisconnect` follows. */
  close(): void {
    this.#connection.close(performance.now());
    this.#queuePoll();
  }

  #prepareInput(): void {
    if (!this.acceptsInputs) throw new Error("the session accepts no more inputs");
    this.#queuePoll();
  }

  /** The inputs of one task share packets. */
  #queuePoll(): void {
    if (this.#isPollQueued) return;
    this.#isPollQueued = true;
    queueMicrotask(() => {
      this.#isPollQueued = false;
      this.#pollSession();
    });
  }

  /** Each message of a relay runs the timers too, so the session survives the throttling of a background tab. */
  #pollSession(): void {
    if (this.#reportedState === "disconnected") return;
    this.#reportProgress();
    const now = performance.now();
    this.#relays.maintainLinks(now);
    this.#connection.transmitPackets(now);
    const reason = this.#connection.disconnectReason;
    const deadline = Math.min(this.#connection.getDeadline(), this.#relays.getDeadline());
    if (reason) {
      this.#reportedState = "disconnected";
      clearTimeout(this.#timer?.handle);
      this.#relays.closeLinks();
      callHandler(() => this.#handlers.onDisconnect?.(reason));
    } else if (deadline < (this.#timer?.deadline ?? Infinity)) {
      clearTimeout(this.#timer?.handle);
      const handleTimeout = () => {
        this.#timer = undefined;
        this.#pollSession();
      };
      this.#timer = { handle: setTimeout(handleTimeout, Math.ceil(deadline - now)), deadline };
    }
  }

  #reportProgress(): void {
    const handlers = this.#handlers;
    if (this.#connection.isConnected && this.#reportedState === "joining") {
      this.#reportedState = "connected";
      callHandler(() => handlers.onConnect?.());
    }
    try {
      for (let frame; (frame = this.#connection.updates.takeFrame());) {
        const update = frame;
        callHandler(() => (update === "end" ? handlers.onUpdateEnd?.() : handlers.onUpdate?.(update)));
      }
    } catch {
      this.#connection.disconnectReason ??= "protocol_violation";
    }
    if (this.#reportedInputCount < this.acknowledgedInputCount) {
      this.#reportedInputCount = this.acknowledgedInputCount;
      callHandler(() => handlers.onAcknowledge?.(this.#reportedInputCount));
    }
  }
}

/** As with a DOM event, an exception of a handler is reported as uncaught, and does not stop the session. */
function callHandler(handler: () => void): void {
  try {
    handler();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
