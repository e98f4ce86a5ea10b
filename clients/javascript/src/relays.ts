/** The WebSockets to the relays: one for the session, and one that is ready to replace it. */

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import type { Connection, Path } from "./connection.js";
import { type Address, DecodeError, Reader } from "./wire.js";

const SUBPROTOCOL = "understudy.1";
const LINK_COUNT = 2;
const KEEPALIVE_INTERVAL = 2000;
/** A relay is given up if it has not opened, or has not answered a keepalive, within this time. */
const ANSWER_TIMEOUT = 4000;
/** While no agent answers through either relay, the inactive one is replaced at this interval. They answer in a freeze. */
const ROTATION_INTERVAL = 3000;
/** The delay before the next attempt doubles between these bounds, once every relay has failed. */
const MIN_RECONNECT_DELAY = 50;
const MAX_RECONNECT_DELAY = 2000;
/** Further packets are dropped, as a router would. */
const MAX_BUFFERED_BYTES = 512 << 10;

export type WebSocketConstructor = new (url: string, protocol: string) => WebSocket;

class RelayLink implements Path {
  /** The time by which the relay must have sent something. */
  answerDeadline: number;
  keepaliveAt = Infinity;
  readonly url: string;
  readonly socket: WebSocket;

  constructor(now: number, url: string, socket: WebSocket) {
    this.url = url;
    this.socket = socket;
    this.answerDeadline = now + ANSWER_TIMEOUT;
  }

  sendPacket(destination: Address, packet: Uint8Array): void {
    if (this.socket.readyState === this.socket.OPEN && this.socket.bufferedAmount < MAX_BUFFERED_BYTES) {
      this.socket.send(concatBytes(hexToBytes(destination), packet));
    }
  }
}

/** Gives a connection its paths. Call `maintainLinks` at `getDeadline`. */
export class RelaySet {
  readonly #links = new Set<RelayLink>();
  /** The relays without a link, in the order in which they are tried. */
  readonly #idleUrls: string[];
  readonly #connection: Connection;
  readonly #webSocketClass: WebSocketConstructor;
  readonly #reportActivity: () => void;
  #failureCount = 0;
  #connectAt = 0;
  #rotateAt = Infinity;

  /** A single URL gets both links, since it may be that of a load balancer. */
  constructor(
    urls: string[],
    connection: Connection,
    webSocketClass: WebSocketConstructor,
    reportActivity: () => void,
  ) {
    this.#idleUrls = urls.length === 1 ? [...urls, ...urls] : [...urls];
    this.#connection = connection;
    this.#webSocketClass = webSocketClass;
    this.#reportActivity = reportActivity;
  }

  /** The URL of the relay that carries the inputs. */
  get activeUrl(): string | undefined {
    return [...this.#links].find((link) => link === this.#connection.activePath)?.url;
  }

  getDeadline(): number {
    const deadlines = [...this.#links].flatMap((link) => [link.answerDeadline, link.keepaliveAt]);
    return Math.min(...deadlines, this.#rotateAt, this.#links.size < LINK_COUNT ? this.#connectAt : Infinity);
  }

  maintainLinks(now: number): void {
    for (const link of this.#links) {
      if (link.answerDeadline <= now) {
        this.#dropLink(now, link);
      } else if (link.keepaliveAt <= now) {
        link.keepaliveAt = now + KEEPALIVE_INTERVAL;
        link.answerDeadline = Math.min(link.answerDeadline, now + ANSWER_TIMEOUT);
        if (link.socket.readyState === link.socket.OPEN) link.socket.send(new Uint8Array());
        this.#connection.validatePath(link);
      }
    }
    if (this.#rotateAt <= now) this.#rotateLinks(now);
    while (this.#links.size < LINK_COUNT && this.#connectAt <= now)
      this.#openLink(now, this.#idleUrls.shift() as string);
  }

  closeLinks(): void {
    for (const link of this.#links) this.#dropLink(0, link);
  }

  /** A relay answers keepalives itself, also if it has lost its path to the agents. */
  #rotateLinks(now: number): void {
    this.#rotateAt = Infinity;
    for (const link of this.#links) {
      if (link !== this.#connection.activePath && link.socket.readyState === link.socket.OPEN) {
        this.#dropLink(now, link);
        this.#connectAt = now;
      }
    }
  }

  #openLink(now: number, url: string): void {
    const link = new RelayLink(now, url, new this.#webSocketClass(url, SUBPROTOCOL));
    this.#links.add(link);
    link.socket.binaryType = "arraybuffer";
    link.socket.onopen = () => {
      link.keepaliveAt = 0;
      this.#rotateAt = performance.now() + ROTATION_INTERVAL;
      link.answerDeadline = Infinity;
      this.#connection.addPath(link);
      this.#reportActivity();
    };
    link.socket.onmessage = ({ data }: MessageEvent<unknown>) => {
      link.answerDeadline = Infinity;
      if (data instanceof ArrayBuffer && data.byteLength > 0)
        this.#handleMessage(link, new Reader(new Uint8Array(data)));
      this.#reportActivity();
    };
    // A close event follows, and outside browsers an error without a handler would be thrown.
    link.socket.onerror = () => undefined;
    link.socket.onclose = () => {
      this.#dropLink(performance.now(), link);
      this.#reportActivity();
    };
  }

  #handleMessage(link: RelayLink, reader: Reader): void {
    this.#failureCount = 0;
    try {
      const source = reader.readAddress();
      const now = performance.now();
      if (source !== undefined && this.#connection.handlePacket(now, link, source, reader.readBytes())) {
        this.#rotateAt = now + ROTATION_INTERVAL;
      }
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
    }
  }

  #dropLink(now: number, link: RelayLink): void {
    link.socket.onopen = link.socket.onmessage = link.socket.onclose = null;
    link.socket.close();
    this.#links.delete(link);
    this.#idleUrls.push(link.url);
    this.#connection.removePath(link);
    // A working link leaves no hurry, and the jitter spreads the clients of a dead relay.
    const roundCount = Math.floor(this.#failureCount++ / this.#idleUrls.length);
    const delay = this.#connection.activePath ? Infinity : MIN_RECONNECT_DELAY * 2 ** roundCount;
    this.#connectAt = now + (Math.min(delay, MAX_RECONNECT_DELAY) * (1 + Math.random())) / 2;
  }
}
