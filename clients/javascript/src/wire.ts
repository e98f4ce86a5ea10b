/** The field encodings of the player protocol. Counters are numbers, since none reaches 2^53. */

import { bytesToHex } from "@noble/hashes/utils.js";

/** The encoded `address` of an agent, as hexadecimal text, so that addresses compare with `===`. */
export type Address = string;

/** A packet or a token that is truncated or has an invalid field. */
export class DecodeError extends Error {}

export class Reader {
  #offset = 0;
  readonly #bytes: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  get remainingLength(): number {
    return this.#bytes.length - this.#offset;
  }

  /** Returns a view of the next `length` bytes. */
  readBytes(length = this.remainingLength): Uint8Array {
    if (length > this.remainingLength) {
      throw new DecodeError(`a field has ${length} bytes, but ${this.remainingLength} remain`);
    }
    return this.#bytes.subarray(this.#offset, (this.#offset += length));
  }

  /** Reads a big-endian integer of `length` bytes. */
  readInteger(length: number): number {
    return this.readBytes(length).reduce((value, byte) => value * 256 + byte, 0);
  }

  /** Reads a LEB128 integer of at most `maxLength` bytes. */
  readBigVarint(maxLength = 10): bigint {
    let value = 0n;
    for (let index = 0; index < maxLength; index++) {
      const byte = this.readInteger(1);
      value |= BigInt(byte & 0x7f) << BigInt(7 * index);
      if (byte < 0x80) return value;
    }
    throw new DecodeError(`a varint has more than ${maxLength} bytes`);
  }

  readVarint(): number {
    return Number(this.readBigVarint(8));
  }

  readAddress(): Address | undefined {
    const family = this.readInteger(1);
    if (family === 0) return undefined;
    if (family !== 4 && family !== 6) throw new DecodeError(`unknown address family ${family}`);
    return formatAddress(this.readBytes(family === 4 ? 4 : 16), this.readInteger(2));
  }
}

export class Writer {
  readonly #bytes: number[] = [];

  writeBytes(bytes: Iterable<number>): this {
    for (const byte of bytes) this.#bytes.push(byte);
    return this;
  }

  /** Writes a big-endian integer of `length` bytes. */
  writeInteger(value: number | bigint, length: number): this {
    for (let index = length - 1; index >= 0; index--) {
      this.#bytes.push(Number((BigInt(value) >> BigInt(8 * index)) & 0xffn));
    }
    return this;
  }

  writeVarint(value: number): this {
    for (; value >= 0x80; value = Math.floor(value / 0x80)) this.#bytes.push((value % 0x80) | 0x80);
    this.#bytes.push(value);
    return this;
  }

  /** Appends zeros until `length` bytes are written. */
  padBytes(length: number): this {
    return this.writeBytes(new Uint8Array(length - this.#bytes.length));
  }

  getBytes(): Uint8Array<ArrayBuffer> {
    return Uint8Array.from(this.#bytes);
  }
}

export function formatAddress(ip: Uint8Array, port: number): Address {
  const family = ip.length === 4 ? 4 : 6;
  return bytesToHex(new Writer().writeInteger(family, 1).writeBytes(ip).writeInteger(port, 2).getBytes());
}

/** A range of a byte stream, which grows at its end and shrinks at its start. */
export class StreamBuffer {
  /** The offset in the stream of the first byte. */
  startOffset = 0;
  endOffset = 0;
  #storage = new Uint8Array(0);
  /** The offset in the stream of `#storage[0]`. */
  #storageOffset = 0;

  get length(): number {
    return this.endOffset - this.startOffset;
  }

  appendBytes(bytes: ArrayLike<number>): void {
    if (this.endOffset + bytes.length > this.#storageOffset + this.#storage.length) {
      const storage = new Uint8Array(Math.max(2 * (this.length + bytes.length), 4096));
      storage.set(this.getBytes(this.startOffset, this.endOffset));
      this.#storage = storage;
      this.#storageOffset = this.startOffset;
    }
    this.#storage.set(bytes, this.endOffset - this.#storageOffset);
    this.endOffset += bytes.length;
  }

  /** Returns a view, whose content never changes. */
  getBytes(startOffset = this.startOffset, endOffset = this.endOffset): Uint8Array<ArrayBuffer> {
    return this.#storage.subarray(startOffset - this.#storageOffset, endOffset - this.#storageOffset);
  }

  /** Removes the first `length` bytes, and returns a view of them. */
  takeBytes(length: number): Uint8Array<ArrayBuffer> {
    return this.getBytes(this.startOffset, (this.startOffset += length));
  }
}
