/** The packets of one session, and their encryption. */

import { gcm } from "@noble/ciphers/aes.js";
import { equalBytes } from "@noble/ciphers/utils.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import type { ConnectToken, Port } from "./token.js";
import { type Address, DecodeError, Reader, Writer } from "./wire.js";

const PacketType = {
  clientData: 0x10,
  join: 0x11,
  locateRequest: 0x12,
  agentData: 0x18,
  challenge: 0x19,
  close: 0x1a,
  locateReply: 0x1b,
} as const;

export const Flag = { ping: 1, leave: 2, inputDeadline: 8, inputEnd: 32 } as const;

const TAG_BYTES = 16;
const AGENT_HEADER_BYTES = 20;
const CLIENT_HEADER_BYTES = 28;
const JOIN_PACKET_BYTES = 256;
const LOCATE_REQUEST_BYTES = 320;
/** It fits a path with an MTU of 1,280. */
const MAX_PACKET_BYTES = 1232;
/** The flags and the longest offset. */
const STREAM_PREFIX_BYTES = 9;

/** The reasons of a close packet, by their number. */
const CLOSE_REASONS = [
  "left",
  "closed_by_program",
  "match_ended",
  "match_lost",
  "too_slow",
  "idle_timeout",
  "protocol_violation",
  "unknown_session",
  "token_expired",
  "session_limit",
  "match_full",
  "unknown_port",
] as const;

export type CloseReason = (typeof CLOSE_REASONS)[number];

/** The offsets of a stream from `start` up to `end`, exclusive. */
export interface Range {
  start: number;
  end: number;
}

export interface Route {
  epoch: number;
  primary: Address;
  backup: Address;
  spare: Address | undefined;
}

export interface Acknowledgement {
  receivedOffset: number;
  consumedOffset: number;
  packetNumber: number;
  ranges: Range[];
}

export interface ClientStatus {
  addressCookie: Uint8Array;
  announcementVersion: number;
  silenceMilliseconds: number;
}

export interface StreamPart {
  flags: number;
  offset: number;
  bytes: Uint8Array;
}

export interface AgentData extends StreamPart {
  type: "data";
  /** 0 if the packet has no announcement. */
  announcementVersion: number;
  route: Route | undefined;
  acknowledgement: Acknowledgement;
}

type SessionBody =
  | AgentData
  | { type: "challenge"; addressCookie: Uint8Array; joinCookie: Uint8Array | undefined }
  | { type: "close"; consumedOffset: number; reason: CloseReason };

export type SessionPacket = SessionBody & { epoch: number; packetNumber: number };

export interface LocateReply {
  type: "locate";
  answer: Route | "ended" | "lost" | "arbiter_unavailable";
}

function readRoute(reader: Reader): Route {
  const epoch = reader.readVarint();
  const [primary, backup, spare] = [reader.readAddress(), reader.readAddress(), reader.readAddress()];
  if (primary === undefined || backup === undefined) throw new DecodeError("a route lacks a member");
  return { epoch, primary, backup, spare };
}

function readData(reader: Reader): AgentData {
  const announcementVersion = reader.readVarint();
  const route = announcementVersion > 0 && reader.readInteger(1) > 0 ? readRoute(reader) : undefined;
  const receivedOffset = reader.readVarint();
  const consumedOffset = receivedOffset - reader.readVarint();
  const packetNumber = reader.readVarint();
  let end = receivedOffset;
  const ranges = Array.from({ length: reader.readInteger(1) }, () => {
    const start = end + reader.readVarint();
    end = start + reader.readVarint();
    return { start, end };
  });
  const acknowledgement = { receivedOffset, consumedOffset, packetNumber, ranges };
  const flags = reader.readInteger(1);
  if (flags & Flag.inputDeadline) reader.readBytes(6);
  const offset = reader.remainingLength > 0 ? reader.readVarint() : 0;
  return { type: "data", announcementVersion, route, acknowledgement, flags, offset, bytes: reader.readBytes() };
}

function readBody(type: number, reader: Reader): SessionBody | undefined {
  switch (type) {
    case PacketType.agentData:
      return readData(reader);
    case PacketType.challenge: {
      const addressCookie = reader.readBytes(8);
      const joinCookie = reader.remainingLength > 0 ? reader.readBytes(16) : undefined;
      return { type: "challenge", addressCookie, joinCookie };
    }
    case PacketType.close: {
      const consumedOffset = reader.readVarint();
      return { type: "close", consumedOffset, reason: CLOSE_REASONS[reader.readInteger(1)] ?? "unknown_session" };
    }
    default:
      return undefined;
  }
}

function createNonce(isFromClient: boolean, epoch: number, packetNumber: number): Uint8Array {
  return new Writer()
    .writeInteger(Number(isFromClient), 1)
    .writeInteger(epoch, 5)
    .writeInteger(packetNumber, 6)
    .getBytes();
}

/** Builds and opens the packets of a session. It numbers them itself, so that no nonce repeats. */
export class SessionCodec {
  readonly sessionId: Uint8Array;
  readonly #token: ConnectToken;
  readonly #salt: Uint8Array;
  readonly #key: Uint8Array;
  #lastPacketNumber = 0;

  /** `salt` has 16 random bytes, which no other session of `token` may have. */
  constructor(token: ConnectToken, salt: Uint8Array) {
    this.#token = token;
    this.#salt = salt;
    const hash = this.#computeHash("session", salt);
    this.#key = hash.subarray(0, 16);
    this.sessionId = hash.subarray(16, 24);
  }

  get lastPacketNumber(): number {
    return this.#lastPacketNumber;
  }

  #computeHash(purpose: string, bytes: Uint8Array): Uint8Array {
    return blake3(concatBytes(utf8ToBytes(purpose), bytes), { key: this.#token.secret });
  }

  #startPacket(type: number): Writer {
    return new Writer().writeInteger(type, 1).writeBytes(this.#token.matchId).writeBytes(this.sessionId);
  }

  #sealPacket(type: number, epoch: number, identity: Uint8Array, body: Uint8Array): Uint8Array {
    const nonce = createNonce(true, epoch, ++this.#lastPacketNumber);
    const header = this.#startPacket(type).writeBytes(nonce.subarray(1)).writeBytes(identity).getBytes();
    return concatBytes(header, gcm(this.#key, nonce, header).encrypt(body));
  }

  /** Builds a join, or a query if `request` is absent. */
  encodeJoin(epoch: number, request?: { port: Port; cookie: Uint8Array }): Uint8Array {
    const identity = concatBytes(this.#token.claims, this.#salt);
    const body = new Writer();
    if (request) {
      body.writeInteger(request.port.transport === "udp" ? 1 : 2, 1);
      body.writeInteger(request.port.number, 2).writeBytes(request.cookie);
    }
    body.padBytes(JOIN_PACKET_BYTES - CLIENT_HEADER_BYTES - identity.length - TAG_BYTES);
    return this.#sealPacket(PacketType.join, epoch, identity, body.getBytes());
  }

  /** Builds a data packet. `takePart` gets the number of stream bytes that fit. */
  encodeData(
    epoch: number,
    status: ClientStatus,
    { receivedOffset, consumedOffset, packetNumber, ranges }: Acknowledgement,
    takePart: (capacity: number) => StreamPart,
  ): Uint8Array {
    const body = new Writer().writeBytes(status.addressCookie);
    body.writeVarint(status.announcementVersion).writeVarint(Math.floor(status.silenceMilliseconds));
    body.writeVarint(receivedOffset).writeVarint(receivedOffset - consumedOffset);
    body.writeVarint(packetNumber).writeInteger(ranges.length, 1);
    let previousEnd = receivedOffset;
    for (const { start, end } of ranges) {
      body.writeVarint(start - previousEnd).writeVarint(end - start);
      previousEnd = end;
    }
    const usedLength = CLIENT_HEADER_BYTES + body.getBytes().length + STREAM_PREFIX_BYTES + TAG_BYTES;
    const { flags, offset, bytes } = takePart(MAX_PACKET_BYTES - usedLength);
    body.writeInteger(flags, 1);
    if (bytes.length > 0) body.writeVarint(offset);
    return this.#sealPacket(PacketType.clientData, epoch, new Uint8Array(), concatBytes(body.getBytes(), bytes));
  }

  encodeLocateRequest(): Uint8Array {
    const { claims, matchName } = this.#token;
    const writer = this.#startPacket(PacketType.locateRequest).writeBytes(claims);
    writer.writeInteger(matchName.length, 1).writeBytes(matchName);
    const bytes = writer.padBytes(LOCATE_REQUEST_BYTES - TAG_BYTES).getBytes();
    return concatBytes(bytes, this.#computeHash("locate", bytes).subarray(0, TAG_BYTES));
  }

  /** Returns the content of a packet from an agent, unless it is malformed or not authentic. */
  decodePacket(packet: Uint8Array): SessionPacket | LocateReply | undefined {
    try {
      const reader = new Reader(packet);
      const type = reader.readInteger(1);
      if (!equalBytes(reader.readBytes(8), this.sessionId)) return undefined;
      if (type === PacketType.locateReply) return this.#decodeLocateReply(packet, reader);
      const [epoch, packetNumber] = [reader.readInteger(5), reader.readInteger(6)];
      const cipher = gcm(this.#key, createNonce(false, epoch, packetNumber), packet.subarray(0, AGENT_HEADER_BYTES));
      const body = readBody(type, new Reader(cipher.decrypt(reader.readBytes())));
      return body && { ...body, epoch, packetNumber };
    } catch {
      // The cipher reports a wrong tag as a plain `Error`.
      return undefined;
    }
  }

  #decodeLocateReply(packet: Uint8Array, reader: Reader): LocateReply | undefined {
    const expectedTag = this.#computeHash("locate", packet.subarray(0, -TAG_BYTES)).subarray(0, TAG_BYTES);
    if (!equalBytes(packet.subarray(-TAG_BYTES), expectedTag)) return undefined;
    const kind = reader.readInteger(1);
    const answer = kind === 0 ? readRoute(reader) : (["ended", "lost", "arbiter_unavailable"] as const)[kind - 1];
    return answer && { type: "locate", answer };
  }
}
