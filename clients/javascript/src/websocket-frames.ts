/** The client's side of the WebSocket protocol (RFC 6455) on a byte stream, without extensions. */

import { sha1 } from "@noble/hashes/legacy.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { Reader, StreamBuffer, Writer } from "./wire.js";

export const Opcode = { continuation: 0, text: 1, binary: 2, close: 8, ping: 9, pong: 10 } as const;

const HANDSHAKE_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const MAX_RESPONSE_BYTES = 64 << 10;
const MAX_MESSAGE_BYTES = 128 << 20;
const MAX_CONTROL_BYTES = 125;

export interface Message {
  opcode: number;
  payload: Uint8Array;
}

function encodeBase64(bytes: Uint8Array): string {
  return btoa(String.fromCharCode(...bytes));
}

/** Returns `payload` as one masked frame. */
export function encodeFrame({ opcode, payload }: Message): Uint8Array {
  const header = new Writer().writeInteger(0x80 | opcode, 1);
  if (payload.length < 126) header.writeInteger(0x80 | payload.length, 1);
  else if (payload.length < 65_536) header.writeInteger(0x80 | 126, 1).writeInteger(payload.length, 2);
  else header.writeInteger(0x80 | 127, 1).writeInteger(payload.length, 8);
  const mask = crypto.getRandomValues(new Uint8Array(4));
  return concatBytes(
    header.getBytes(),
    mask,
    payload.map((byte, index) => byte ^ (mask[index % 4] ?? 0)),
  );
}

/** Parses what a server sends. A method throws an `Error` if the server breaks the protocol. */
export class ServerStream {
  readonly #buffer = new StreamBuffer();
  readonly #key = encodeBase64(crypto.getRandomValues(new Uint8Array(16)));
  readonly #protocols: string[];
  /** The message whose last fragment has not arrived. */
  #fragments: { opcode: number; buffer: StreamBuffer } | undefined;

  constructor(protocols: string[]) {
    this.#protocols = protocols;
  }

  encodeRequest(url: URL, origin: string | undefined): Uint8Array {
    const lines = [
      `GET ${url.pathname}${url.search} HTTP/1.1`,
      `Host: ${url.host}`,
      "Connection: Upgrade",
      "Upgrade: websocket",
      "Sec-WebSocket-Version: 13",
      `Sec-WebSocket-Key: ${this.#key}`,
    ];
    if (origin !== undefined) lines.push(`Origin: ${origin}`);
    if (this.#protocols.length > 0) lines.push(`Sec-WebSocket-Protocol: ${this.#protocols.join(", ")}`);
    return utf8ToBytes(`${lines.join("\r\n")}\r\n\r\n`);
  }

  appendBytes(bytes: Uint8Array): void {
    this.#buffer.appendBytes(bytes);
  }

  /** Returns the subprotocol, or an empty string for none, once the response has arrived. */
  takeResponse(): string | undefined {
    // Each byte is one character in this encoding.
    const text = new TextDecoder("latin1").decode(this.#buffer.getBytes());
    const length = text.indexOf("\r\n\r\n");
    if (length < 0 && text.length > MAX_RESPONSE_BYTES)
      throw new Error(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    if (length < 0) return undefined;
    this.#buffer.takeBytes(length + 4);
    const [statusLine = "", ...lines] = text.slice(0, length).split("\r\n");
    if (!/^HTTP\/1\.1 101\b/.test(statusLine)) throw new Error(`the server answered "${statusLine}"`);
    const findHeader = (name: string) =>
      lines
        .find((line) => line.toLowerCase().startsWith(`${name}:`))
        ?.slice(name.length + 1)
        .trim();
    if (findHeader("sec-websocket-accept") !== encodeBase64(sha1(utf8ToBytes(this.#key + HANDSHAKE_GUID)))) {
      throw new Error("Sec-WebSocket-Accept does not match the key");
    }
    if (findHeader("sec-websocket-extensions")) throw new Error("the server uses an extension that was not offered");
    const protocol = findHeader("sec-websocket-protocol");
    if (protocol === undefined ? this.#protocols.length > 0 : !this.#protocols.includes(protocol)) {
      throw new Error(`the server has chosen the subprotocol ${protocol}; expected one of [${this.#protocols.join()}]`);
    }
    return protocol ?? "";
  }

  /** Returns the next whole message or control frame. */
  takeMessage(): Message | undefined {
    for (let frame; (frame = this.#takeFrame());) {
      const { opcode, payload, isFinal } = frame;
      if (opcode >= Opcode.close) {
        if (!isFinal || payload.length > MAX_CONTROL_BYTES)
          throw new Error("a control frame is fragmented or too long");
        return frame;
      }
      if ((opcode === Opcode.continuation) !== (this.#fragments !== undefined)) {
        throw new Error("the fragments of a message are out of order");
      }
      if (isFinal && !this.#fragments) return frame;
      const fragments = (this.#fragments ??= { opcode, buffer: new StreamBuffer() });
      fragments.buffer.appendBytes(payload);
      if (isFinal) {
        this.#fragments = undefined;
        return { opcode: fragments.opcode, payload: fragments.buffer.getBytes() };
      }
    }
    return undefined;
  }

  #takeFrame(): (Message & { isFinal: boolean }) | undefined {
    const reader = new Reader(this.#buffer.getBytes());
    if (reader.remainingLength < 2) return undefined;
    const [firstByte, shortLength] = [reader.readInteger(1), reader.readInteger(1)];
    const opcode = firstByte & 0x7f;
    if (!Object.values<number>(Opcode).includes(opcode) || shortLength > 127) {
      throw new Error("a frame has a reserved bit, an unknown opcode or a mask");
    }
    const lengthBytes = shortLength === 127 ? 8 : shortLength === 126 ? 2 : 0;
    if (reader.remainingLength < lengthBytes) return undefined;
    const length = lengthBytes > 0 ? reader.readInteger(lengthBytes) : shortLength;
    if (length + (this.#fragments?.buffer.length ?? 0) > MAX_MESSAGE_BYTES) {
      throw new Error(`a message exceeds ${MAX_MESSAGE_BYTES} bytes`);
    }
    if (reader.remainingLength < length) return undefined;
    this.#buffer.takeBytes(2 + lengthBytes);
    return { opcode, payload: this.#buffer.takeBytes(length), isFinal: firstByte >= 0x80 };
  }
}
