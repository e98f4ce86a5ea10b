/** A class with the interface of `WebSocket`, for a program that is a WebSocket server on a TCP port of its match. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { MatchSession, type SessionHandlers, type SessionOptions } from "./session.js";
import { MAX_MESSAGE_BYTES } from "./streams.js";
import { parseToken } from "./token.js";
import { encodeFrame, type Message, Opcode, ServerStream } from "./websocket-frames.js";
import { Reader, StreamBuffer, Writer } from "./wire.js";

const [CONNECTING, OPEN, CLOSING, CLOSED] = [0, 1, 2, 3] as const;
const CloseCode = { normal: 1000, absent: 1005, abnormal: 1006 } as const;
const MAX_REASON_BYTES = 123;
const CLOSE_TIMEOUT = 20_000;
/** The connection fails beyond this many unsent bytes, as a `WebSocket` does when its buffer is full. */
const MAX_BUFFERED_BYTES = 128 << 20;

/** The options of a session. The default `port` is the first TCP port of the token. */
export type WebSocketOptions = Omit<SessionOptions, keyof SessionHandlers>;

type Handler<E> = ((this: WebSocket, event: E) => unknown) | null;

/**
 * Returns a class that can replace the global `WebSocket`. Each instance is one session, so it counts against the
 * session limit of its token. `options` may be a function of the URL, which then selects the match.
 */
export function createWebSocketClass(
  options: WebSocketOptions | ((url: URL) => WebSocketOptions | Promise<WebSocketOptions>),
): typeof WebSocket {
  return class extends MatchWebSocket {
    constructor(url: string | URL, protocols: string | Iterable<string> = []) {
      super(url, protocols, typeof options === "function" ? options : () => options);
    }
  };
}

function parseUrl(text: string | URL): URL {
  const base = (globalThis as { location?: Location }).location?.href;
  const url = URL.canParse(text, base) ? new URL(text, base) : undefined;
  if (url) url.protocol = url.protocol.replace("http", "ws");
  if (!url || !/^wss?:$/.test(url.protocol) || url.href.includes("#")) {
    throw new DOMException(`"${String(text)}" is not a WebSocket URL`, "SyntaxError");
  }
  return url;
}

function parseProtocols(value: string | Iterable<string>): string[] {
  const isList = typeof value === "object" && Symbol.iterator in value;
  const protocols = isList ? Array.from(value, String) : [String(value)];
  if (new Set(protocols).size < protocols.length || !protocols.every((it) => /^[\w!#$%&'*+.^`|~-]+$/.test(it))) {
    throw new DOMException(`the subprotocols [${protocols.join()}] are invalid or repeated`, "SyntaxError");
  }
  return protocols;
}

class MatchWebSocket extends EventTarget implements WebSocket {
  static readonly CONNECTING = CONNECTING;
  static readonly OPEN = OPEN;
  static readonly CLOSING = CLOSING;
  static readonly CLOSED = CLOSED;
  readonly CONNECTING = CONNECTING;
  readonly OPEN = OPEN;
  readonly CLOSING = CLOSING;
  readonly CLOSED = CLOSED;
  readonly url: string;
  readonly extensions = "";
  protocol = "";
  readyState: WebSocket["readyState"] = CONNECTING;
  binaryType: BinaryType = "blob";
  onopen: Handler<Event> = null;
  onmessage: Handler<MessageEvent> = null;
  onerror: Handler<Event> = null;
  onclose: Handler<CloseEvent> = null;
  readonly #server: ServerStream;
  #session: MatchSession | undefined;
  /** The bytes for which the session has no room yet. */
  readonly #unsentBytes = new StreamBuffer();
  /** A `Blob` that is being read, and the messages after it. */
  readonly #waitingMessages: (Message | Blob)[] = [];
  #closeTimer: ReturnType<typeof setTimeout> | undefined;
  /** The close frame of the server. */
  #closeStatus: { code: number; reason: string } | undefined;

  constructor(
    urlText: string | URL,
    protocols: string | Iterable<string>,
    getOptions: (url: URL) => WebSocketOptions | Promise<WebSocketOptions>,
  ) {
    super();
    const url = parseUrl(urlText);
    this.url = url.href;
    this.#server = new ServerStream(parseProtocols(protocols));
    this.#unsentBytes.appendBytes(this.#server.encodeRequest(url, (globalThis as { origin?: string }).origin));
    this.addEventListener("open", (event) => this.onopen?.(event));
    this.addEventListener("message", (event) => this.onmessage?.(event as MessageEvent));
    this.addEventListener("error", (event) => this.onerror?.(event));
    this.addEventListener("close", (event) => this.onclose?.(event as CloseEvent));
    Promise.resolve(url)
      .then(getOptions)
      .then((options) => this.#openSession(options))
      .catch((error: unknown) => this.#failConnection(error));
  }

  get bufferedAmount(): number {
    const lengths = this.#waitingMessages.map((it) => (it instanceof Blob ? it.size : it.payload.length));
    return this.readyState === CONNECTING ? 0 : lengths.reduce((sum, length) => sum + length, this.#unsentBytes.length);
  }

  send(data: string | ArrayBufferLike | Blob | ArrayBufferView): void {
    if (this.readyState === CONNECTING)
      throw new DOMException("the WebSocket is still connecting", "InvalidStateError");
    if (this.readyState !== OPEN) return;
    if (data instanceof Blob) {
      this.#queueMessage(data);
    } else if (ArrayBuffer.isView(data) || data instanceof ArrayBuffer) {
      const view = data instanceof ArrayBuffer ? new DataView(data) : data;
      const payload = new Uint8Array(view.buffer, view.byteOffset, view.byteLength).slice();
      this.#queueMessage({ opcode: Opcode.binary, payload });
    } else {
      this.#queueMessage({ opcode: Opcode.text, payload: utf8ToBytes(`${data as string}`) });
    }
    if (this.bufferedAmount > MAX_BUFFERED_BYTES) this.#failLater(`more than ${MAX_BUFFERED_BYTES} bytes are unsent`);
  }

  close(code?: number, reason = ""): void {
    if (code !== undefined && code !== CloseCode.normal && (code < 3000 || code > 4999)) {
      throw new DOMException(`code is ${code}; expected 1000, or 3000 to 4999`, "InvalidAccessError");
    }
    const reasonBytes = utf8ToBytes(reason);
    if (reasonBytes.length > MAX_REASON_BYTES) {
      throw new DOMException(`reason has ${reasonBytes.length} bytes; the limit is ${MAX_REASON_BYTES}`, "SyntaxError");
    }
    if (this.readyState === CONNECTING) {
      this.#failLater("the WebSocket was closed before it had opened");
    } else if (this.readyState === OPEN) {
      const payload = new Writer();
      if (code !== undefined || reason !== "")
        payload.writeInteger(code ?? CloseCode.normal, 2).writeBytes(reasonBytes);
      this.#startClosing(payload.getBytes());
    }
  }

  #openSession(options: WebSocketOptions): void {
    if (this.readyState !== CONNECTING) return;
    const port = options.port ?? parseToken(options.token).ports.find((it) => it.transport === "tcp");
    if (port?.transport !== "tcp") throw new TypeError("a WebSocket needs a TCP port of the match");
    this.#session = new MatchSession({
      ...options,
      port,
      onUpdate: (payload) => this.#receiveBytes(payload),
      onUpdateEnd: () => this.#finishConnection("the program has closed the connection"),
      onAcknowledge: () => this.#flushBytes(),
      onDisconnect: (reason) => this.#finishConnection(`the session has ended: ${reason}`),
    });
    this.#flushBytes();
  }

  #startClosing(payload: Uint8Array): void {
    this.readyState = CLOSING;
    this.#queueMessage({ opcode: Opcode.close, payload });
    this.#closeTimer = setTimeout(() => this.#finishConnection("the closing handshake timed out"), CLOSE_TIMEOUT);
  }

  #queueMessage(message: Message | Blob): void {
    if (this.#waitingMessages.push(message) === 1) this.#encodeMessages();
  }

  #encodeMessages(): void {
    const messages = this.#waitingMessages;
    for (let message; (message = messages[0]); messages.shift()) {
      if (message instanceof Blob) {
        const resumeEncoding = (buffer: ArrayBuffer) => {
          messages[0] = { opcode: Opcode.binary, payload: new Uint8Array(buffer) };
          this.#encodeMessages();
        };
        message.arrayBuffer().then(resumeEncoding, (error: unknown) => this.#failConnection(error));
        break;
      }
      this.#unsentBytes.appendBytes(encodeFrame(message));
    }
    this.#flushBytes();
  }

  #flushBytes(): void {
    while (this.#session?.acceptsInputs && this.#unsentBytes.length > 0) {
      const segment = this.#unsentBytes.getBytes().subarray(0, MAX_MESSAGE_BYTES);
      if (this.#session.sendInput(segment) === undefined) return;
      this.#unsentBytes.takeBytes(segment.length);
    }
  }

  #receiveBytes(bytes: Uint8Array): void {
    if (this.readyState === CLOSED || this.#closeStatus) return;
    this.#server.appendBytes(bytes);
    try {
      if (this.readyState === CONNECTING) {
        const protocol = this.#server.takeResponse();
        if (protocol === undefined) return;
        this.protocol = protocol;
        this.readyState = OPEN;
        this.dispatchEvent(new Event("open"));
      }
      for (let message; (message = this.#server.takeMessage());) this.#handleMessage(message);
    } catch (error) {
      this.#failConnection(error);
    }
  }

  #handleMessage({ opcode, payload }: Message): void {
    const decodeText = (bytes: Uint8Array) => new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    if (opcode === Opcode.close) {
      const reader = new Reader(payload);
      const code = payload.length > 0 ? reader.readInteger(2) : CloseCode.absent;
      this.#closeStatus ??= { code, reason: decodeText(reader.readBytes()) };
      if (this.readyState === OPEN) this.#startClosing(payload.subarray(0, 2));
    } else if (this.readyState === OPEN && opcode === Opcode.ping) {
      this.#queueMessage({ opcode: Opcode.pong, payload });
    } else if (this.readyState === OPEN && opcode !== Opcode.pong) {
      const createBinary = ({ buffer }: Uint8Array<ArrayBuffer>) =>
        this.binaryType === "blob" ? new Blob([buffer]) : buffer;
      const data = opcode === Opcode.text ? decodeText(payload) : createBinary(payload.slice());
      this.dispatchEvent(new MessageEvent("message", { data, origin: new URL(this.url).origin }));
    }
  }

  /** No event is dispatched during a call of the application. */
  #failLater(message: string): void {
    this.readyState = CLOSING;
    this.#session?.close();
    setTimeout(() => this.#failConnection(new Error(message)));
  }

  #failConnection(error: unknown): void {
    this.#closeStatus = undefined;
    this.#finishConnection(error instanceof Error ? error.message : String(error));
  }

  /** Without a close frame of the server, an error event with `message` precedes the close event. */
  #finishConnection(message: string): void {
    if (this.readyState === CLOSED) return;
    this.readyState = CLOSED;
    clearTimeout(this.#closeTimer);
    this.#session?.close();
    const wasClean = this.#closeStatus !== undefined;
    if (!wasClean) this.dispatchEvent(Object.assign(new Event("error"), { message }));
    const status = { code: CloseCode.abnormal, reason: "", ...this.#closeStatus, wasClean };
    // Node.js before version 23 has no `CloseEvent`.
    this.dispatchEvent(
      "CloseEvent" in globalThis ? new CloseEvent("close", status) : Object.assign(new Event("close"), status),
    );
  }
}
