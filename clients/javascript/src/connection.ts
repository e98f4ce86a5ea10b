/** One session with a match, without I/O and without a clock. Times are in milliseconds. */

import { equalBytes } from "@noble/ciphers/utils.js";

import { Discovery, FAST_RETRY_INTERVAL, type Request } from "./discovery.js";
import {
  type AgentData,
  type CloseReason,
  Flag,
  type LocateReply,
  SessionCodec,
  type SessionPacket,
  type StreamPart,
} from "./packets.js";
import { InputSender, UpdateReceiver } from "./streams.js";
import type { ConnectToken, Port } from "./token.js";
import type { Address } from "./wire.js";

const LINGER_TIMEOUT = 5000;
const LEAVE_TIMEOUT = 5000;
const LEAVE_RETRY_INTERVAL = 200;
/** A ping asks for an acknowledgement within this time. */
const MAX_ACKNOWLEDGEMENT_DELAY = 1000;

/** Why a session is over. After `match_ended_incomplete`, its last updates may be missing. */
export type DisconnectReason = CloseReason | "join_timeout" | "silence_timeout" | "match_ended_incomplete";

/** A way to the agents, which see each at another address. */
export interface Path {
  sendPacket(destination: Address, packet: Uint8Array): void;
}

interface PathState {
  addressCookie: Uint8Array;
  joinCookie: Uint8Array;
  /** Whether any authentic packet has arrived. */
  isValidated: boolean;
  /** The arrival of the latest packet of a primary. */
  heardAt: number;
}

export interface ConnectionOptions {
  port: Port;
  joinTimeout: number;
  silenceTimeout: number;
}

/** Call `transmitPackets` after any other call, and at `getDeadline`. */
export class Connection {
  readonly inputs = new InputSender();
  readonly updates = new UpdateReceiver();
  isConnected = false;
  isInputFinished = false;
  disconnectReason: DisconnectReason | undefined;
  /** The latest epoch from which a packet has arrived. */
  epoch = 0;
  readonly #options: ConnectionOptions;
  readonly #codec: SessionCodec;
  readonly #discovery: Discovery;
  readonly #paths = new Map<Path, PathState>();
  /** The path of the inputs. It changes only once it is gone or silent, so that the session does not alternate. */
  #activePath: Path | undefined;
  #joinDeadline: number;
  #highestReceivedNumber = 0;
  #announcementVersion = 0;
  /** The time until which a leave waits for the acknowledgement of the inputs. */
  #lingerDeadline: number | undefined;
  #leave: { deadline: number; retryAt: number } | undefined;

  constructor(now: number, token: ConnectToken, salt: Uint8Array, options: ConnectionOptions) {
    this.#options = options;
    this.#codec = new SessionCodec(token, salt);
    this.#discovery = new Discovery(now, token.agents);
    this.#joinDeadline = now + options.joinTimeout;
  }

  get activePath(): Path | undefined {
    return this.#activePath;
  }

  get acceptsInputs(): boolean {
    return !this.isInputFinished && this.#lingerDeadline === undefined && !this.disconnectReason;
  }

  addPath(path: Path): void {
    this.#paths.set(path, {
      addressCookie: new Uint8Array(8),
      joinCookie: new Uint8Array(16),
      isValidated: false,
      heardAt: -Infinity,
    });
    if (!this.#activePath) this.#activatePath(path);
  }

  removePath(path: Path): void {
    this.#paths.delete(path);
    if (path === this.#activePath) this.#activatePath(this.#paths.keys().next().value);
  }

  #activatePath(path: Path | undefined): void {
    this.#activePath = path;
    this.#discovery.retryNow();
    this.#discovery.restartProbes();
    this.inputs.restartTransmission();
  }

  /** Makes an agent answer on `path` unless one has, without moving the session. A relay requires that proof. */
  validatePath(path: Path): void {
    if (this.#paths.get(path)?.isValidated === false && path !== this.#activePath) {
      path.sendPacket(this.#discovery.takeNextAgent(), this.#codec.encodeLocateRequest());
    }
  }

  /** Leaves once all inputs are acknowledged, or after 5 s. */
  close(now: number): void {
    this.#lingerDeadline ??= now + LINGER_TIMEOUT;
  }

  /** Returns whether the packet shows that those of the client arrive, which an update by itself does not. */
  handlePacket(now: number, path: Path, source: Address, bytes: Uint8Array): boolean {
    const state = this.#paths.get(path);
    const packet = this.disconnectReason ? undefined : this.#codec.decodePacket(bytes);
    if (!state || !packet) return false;
    const activeState = this.#activePath && this.#paths.get(this.#activePath);
    const isActivePathSilent = now - (activeState?.heardAt ?? -Infinity) >= FAST_RETRY_INTERVAL;
    state.isValidated = true;
    if (packet.type === "locate") {
      this.#handleLocateAnswer(now, packet.answer);
    } else if (packet.epoch >= Math.max(this.epoch, this.#discovery.route?.epoch ?? 0)) {
      state.heardAt = now;
      if (path !== this.#activePath && isActivePathSilent) this.#activatePath(path);
      this.#handleSessionPacket(now, state, source, packet);
      // An agent limits the rate of its challenges, so the active path may get none while another one does.
      if (packet.type === "challenge" && !packet.joinCookie && path !== this.#activePath) {
        this.#sendRequest(now, path, { type: "ping", destination: source, isSearch: false });
      }
    }
    return packet.type !== "data" || this.#discovery.getPathSilence(now) < MAX_ACKNOWLEDGEMENT_DELAY;
  }

  #handleLocateAnswer(now: number, answer: LocateReply["answer"]): void {
    if (answer === "arbiter_unavailable") {
      this.#joinDeadline = now + this.#options.joinTimeout;
    } else if (answer === "ended") {
      // Only a close packet follows the last update of a session.
      this.disconnectReason = this.isConnected ? "match_ended_incomplete" : "match_ended";
    } else if (answer === "lost") {
      this.disconnectReason = "match_lost";
    } else if (answer.epoch > (this.#discovery.route?.epoch ?? 0) && answer.epoch >= this.epoch) {
      if (answer.primary !== this.#discovery.primary) this.#discovery.retryNow();
      this.#discovery.setRoute(answer);
    }
  }

  #handleSessionPacket(now: number, state: PathState, source: Address, packet: SessionPacket): void {
    if (packet.epoch > this.epoch) {
      this.epoch = packet.epoch;
      this.#highestReceivedNumber = this.#announcementVersion = 0;
      this.inputs.restartTransmission();
      this.#discovery.recordAcknowledgement(this.#codec.lastPacketNumber);
      if ((this.#discovery.route?.epoch ?? 0) < packet.epoch) this.#discovery.primary = source;
    }
    // An older packet may be a replay, so only its stream bytes count, which are idempotent.
    const isNewest = packet.packetNumber > this.#highestReceivedNumber;
    if (isNewest) this.#highestReceivedNumber = packet.packetNumber;
    if (packet.type === "data") {
      this.#handleData(now, packet, isNewest);
    } else if (isNewest && packet.type === "close") {
      this.inputs.acknowledgeInputs(packet.consumedOffset);
      this.disconnectReason = packet.reason;
    } else if (isNewest && packet.type === "challenge") {
      state.addressCookie = packet.addressCookie;
      if (!packet.joinCookie) {
        this.updates.scheduleAcknowledgement(now);
        this.#discovery.restartProbes();
      } else if (!equalBytes(packet.joinCookie, state.joinCookie)) {
        state.joinCookie = packet.joinCookie;
        this.#discovery.retryNow();
      }
    }
  }

  #handleData(now: number, data: AgentData, isNewest: boolean): void {
    const previousOffset = this.updates.receivedOffset;
    if (isNewest || data.offset + data.bytes.length > previousOffset) {
      this.updates.receiveBytes(now, data.offset, data.bytes);
    }
    if (this.updates.receivedOffset > previousOffset) this.#discovery.delayPositionProbe(now);
    this.isConnected = true;
    if (!isNewest) return;
    if (data.flags & Flag.ping) this.updates.scheduleAcknowledgement(now);
    this.#discovery.resetSilence(now);
    this.#discovery.recordAcknowledgement(data.acknowledgement.packetNumber);
    this.inputs.handleAcknowledgement(now, data.acknowledgement);
    if (data.announcementVersion > 0) this.#announcementVersion = data.announcementVersion;
    if (data.route) this.#discovery.setRoute(data.route);
  }

  getDeadline(): number {
    const deadlines = [this.#discovery.getDeadline(this.isConnected), this.inputs.deadline];
    if (this.#canReachPrimary()) deadlines.push(this.updates.acknowledgementDeadline);
    return Math.min(...deadlines, this.#leave?.retryAt ?? this.#lingerDeadline ?? Infinity);
  }

  #canReachPrimary(): boolean {
    return this.#activePath !== undefined && this.#discovery.primary !== undefined;
  }

  /** Runs the timers, and sends what is due. */
  transmitPackets(now: number): void {
    const hasTimedOut = this.#discovery.getSilence(now) >= this.#options.silenceTimeout;
    if (!this.isConnected && (hasTimedOut || this.#joinDeadline <= now)) this.disconnectReason ??= "join_timeout";
    if (hasTimedOut) this.disconnectReason ??= "silence_timeout";
    let isLeaveDue = this.#advanceLeave(now);
    if (this.disconnectReason) return;
    this.inputs.handleTimeout(now);
    const [path, primary] = [this.#activePath, this.#discovery.primary];
    const hasInputs = () => this.isConnected && this.inputs.canTransmit();
    while (
      path &&
      primary !== undefined &&
      (isLeaveDue || hasInputs() || this.updates.acknowledgementDeadline <= now)
    ) {
      const flags = isLeaveDue ? Flag.leave : 0;
      this.#sendData(now, path, primary, (capacity) => {
        if (!hasInputs()) return { flags, offset: 0, bytes: new Uint8Array() };
        const { isRepeated, ...part } = this.inputs.takeTransmission(now, this.#codec.lastPacketNumber + 1, capacity);
        return { flags: flags | (isRepeated ? Flag.ping : 0), ...part };
      });
      this.updates.recordAcknowledgement();
      isLeaveDue = false;
    }
    for (const request of this.#discovery.takeRequests(now, this.isConnected)) {
      // An agent follows the packet with the highest number, so the active path is last.
      const otherPaths = request.isSearch ? [...this.#paths.keys()].filter((it) => it !== path) : [];
      for (const requestPath of path ? [...otherPaths, path] : []) this.#sendRequest(now, requestPath, request);
    }
  }

  /** Returns whether a leave must be sent now. */
  #advanceLeave(now: number): boolean {
    if (this.#lingerDeadline === undefined) return false;
    if (this.inputs.bufferedLength === 0 || this.#lingerDeadline <= now) {
      this.#leave ??= { deadline: now + (this.isConnected ? LEAVE_TIMEOUT : 4 * LEAVE_RETRY_INTERVAL), retryAt: now };
    }
    if (!this.#leave || now < this.#leave.retryAt) return false;
    if (this.#leave.deadline <= now || this.#discovery.primary === undefined) this.disconnectReason ??= "left";
    this.#leave.retryAt = now + LEAVE_RETRY_INTERVAL;
    return true;
  }

  #sendData(now: number, path: Path, destination: Address, takePart: (capacity: number) => StreamPart): void {
    const status = {
      addressCookie: this.#paths.get(path)?.addressCookie ?? new Uint8Array(8),
      announcementVersion: this.#announcementVersion,
      silenceMilliseconds: this.#discovery.getPathSilence(now),
    };
    const acknowledgement = this.updates.createAcknowledgement(this.#highestReceivedNumber);
    const packet = this.#codec.encodeData(this.epoch, status, acknowledgement, (capacity) => {
      const part = takePart(capacity);
      return { ...part, flags: part.flags | (this.isInputFinished ? Flag.inputEnd : 0) };
    });
    if (destination === this.#discovery.primary) this.#discovery.recordTransmission(now, this.#codec.lastPacketNumber);
    path.sendPacket(destination, packet);
  }

  #sendRequest(now: number, path: Path, { type, destination }: Request): void {
    if (type === "locate") {
      path.sendPacket(destination, this.#codec.encodeLocateRequest());
    } else if (type === "join" || type === "query") {
      const cookie = this.#paths.get(path)?.joinCookie;
      const request = type === "join" && cookie ? { port: this.#options.port, cookie } : undefined;
      path.sendPacket(destination, this.#codec.encodeJoin(this.epoch, request));
    } else {
      const part = { flags: type === "ping" ? Flag.ping : 0, offset: 0, bytes: new Uint8Array() };
      this.#sendData(now, path, destination, () => part);
    }
  }
}
