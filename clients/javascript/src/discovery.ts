/** Which hosts a session contacts besides its primary, and when. Times are in milliseconds. */

import type { Route } from "./packets.js";
import type { Address } from "./wire.js";

const RETRY_INTERVAL = 200;
const SLOW_RETRY_INTERVAL = 1000;
const SLOW_RETRY_SILENCE = 15_000;
const PING_SILENCE = 500;
/** A primary is streaming after this many gaps below `FAST_RETRY_INTERVAL`, so its silence is unexpected. */
const STREAMING_PACKET_COUNT = 4;
export const FAST_RETRY_INTERVAL = 100;
const UNACKNOWLEDGED_PING_DELAY = 600;
const QUERY_SILENCE = 1000;
const LOCATE_SILENCE = 1500;
const MAX_LOCATE_INTERVAL = 2000;
const POSITION_PROBE_DELAY = 60;
const MIN_BACKUP_PROBE_INTERVAL = 100;
const MAX_BACKUP_PROBE_INTERVAL = 2000;
const SPARE_PROBE_INTERVAL = 10_000;
const MAX_LEARNED_AGENT_COUNT = 8;

/** A packet without inputs. One that `isSearch` goes through every relay, since the fault may be that of one. */
export interface Request {
  type: "join" | "query" | "locate" | "probe" | "ping";
  destination: Address;
  isSearch: boolean;
}

export class Discovery {
  route: Route | undefined;
  primary: Address | undefined;
  readonly #agents: Address[];
  readonly #tokenAgentCount: number;
  #nextAgentIndex = 0;
  #lastHeardAt: number;
  /** The first packet to the primary since the latest that it has acknowledged. */
  #unacknowledged: { packetNumber: number; sentAt: number; pingAt: number } | undefined;
  #shortGapCount = 0;
  #retryCount = 0;
  #retryAt = 0;
  #queryAt = 0;
  #locateAt = 0;
  #positionProbeAt = Infinity;
  #backupProbeAt = 0;
  #backupProbeInterval = MIN_BACKUP_PROBE_INTERVAL;
  #spareProbeAt = 0;

  /** `agents` is not empty. */
  constructor(now: number, agents: Address[]) {
    this.#agents = [...agents];
    this.#tokenAgentCount = agents.length;
    this.#lastHeardAt = now;
  }

  getSilence(now: number): number {
    return now - this.#lastHeardAt;
  }

  /** Returns the time for which either direction of the path to the primary has carried nothing. */
  getPathSilence(now: number): number {
    return now - Math.min(this.#lastHeardAt, this.#unacknowledged?.sentAt ?? now);
  }

  takeNextAgent(): Address {
    return this.#agents[this.#nextAgentIndex++ % this.#agents.length] as Address;
  }

  setRoute(route: Route): void {
    if (route.epoch !== this.route?.epoch || route.backup !== this.route.backup) this.restartProbes();
    if (route.spare !== this.route?.spare) this.#spareProbeAt = 0;
    this.route = route;
    this.primary = route.primary;
    for (const address of [route.primary, route.backup, route.spare]) {
      if (address !== undefined && !this.#agents.includes(address)) this.#agents.push(address);
    }
    this.#agents.splice(this.#tokenAgentCount, this.#agents.length - this.#tokenAgentCount - MAX_LEARNED_AGENT_COUNT);
  }

  /** Tells the followers the address of the client soon. */
  restartProbes(): void {
    this.#backupProbeAt = this.#spareProbeAt = 0;
    this.#backupProbeInterval = MIN_BACKUP_PROBE_INTERVAL;
  }

  /** Starts the next round of joins or pings at once. */
  retryNow(): void {
    this.#retryAt = this.#retryCount = 0;
  }

  recordTransmission(now: number, packetNumber: number): void {
    this.#unacknowledged ??= { packetNumber, sentAt: now, pingAt: now + UNACKNOWLEDGED_PING_DELAY };
  }

  /** Notes that the primary has received, or has no use for, the packets up to `packetNumber`. */
  recordAcknowledgement(packetNumber: number): void {
    if (this.#unacknowledged && this.#unacknowledged.packetNumber <= packetNumber) this.#unacknowledged = undefined;
  }

  /** Notes a packet of the primary. */
  resetSilence(now: number): void {
    this.#shortGapCount = this.getSilence(now) < FAST_RETRY_INTERVAL ? this.#shortGapCount + 1 : 0;
    this.#lastHeardAt = now;
    this.#retryAt = now + (this.#isStreaming() ? FAST_RETRY_INTERVAL : PING_SILENCE);
    this.#retryCount = 0;
    this.#queryAt = now + QUERY_SILENCE;
    this.#locateAt = now + LOCATE_SILENCE;
  }

  /** Notes that the position in the update stream has advanced. */
  delayPositionProbe(now: number): void {
    this.#positionProbeAt = now + POSITION_PROBE_DELAY;
  }

  #isStreaming(): boolean {
    return this.#shortGapCount >= STREAMING_PACKET_COUNT;
  }

  getDeadline(isConnected: boolean): number {
    if (!isConnected || !this.route) return this.#retryAt;
    const pingAt = this.#unacknowledged?.pingAt ?? Infinity;
    return Math.min(this.#retryAt, this.#positionProbeAt, this.#backupProbeAt, this.#spareProbeAt, pingAt);
  }

  /** Returns the requests that are due. */
  takeRequests(now: number, isConnected: boolean): Request[] {
    const requests: Request[] = [];
    const addRequests: AddRequests = (type, isSearch, ...destinations) => {
      for (const destination of new Set(destinations)) {
        if (destination !== undefined) requests.push({ type, destination, isSearch });
      }
    };
    if (this.#retryAt <= now) this.#addRetries(now, isConnected, addRequests);
    if (isConnected && this.route) this.#addProbes(now, this.route, addRequests);
    return requests;
  }

  #addRetries(now: number, isConnected: boolean, addRequests: AddRequests): void {
    const silence = this.getSilence(now);
    const slowInterval = silence < SLOW_RETRY_SILENCE ? RETRY_INTERVAL : SLOW_RETRY_INTERVAL;
    this.#retryAt = now + (this.#isStreaming() && silence < QUERY_SILENCE ? FAST_RETRY_INTERVAL : slowInterval);
    const isSearch = this.#retryCount++ > 0 || this.#isStreaming();
    const followers = isSearch ? [this.route?.backup, this.route?.spare] : [];
    addRequests(isConnected ? "ping" : "join", isSearch, this.primary, ...followers);
    if (isConnected && this.#queryAt <= now) {
      this.#queryAt = now + QUERY_SILENCE;
      addRequests("query", true, this.primary, this.route?.backup);
    }
    if (this.#locateAt <= now) {
      this.#locateAt = now + Math.min(Math.max(silence / 8, RETRY_INTERVAL), MAX_LOCATE_INTERVAL);
      const agent = this.takeNextAgent();
      addRequests("locate", isSearch, agent, isConnected ? this.takeNextAgent() : undefined);
      // Without the arbiter, only the primary itself can correct a stale route.
      if (!isConnected && silence >= LOCATE_SILENCE) addRequests("join", isSearch, ...this.#agents);
      else if (this.primary === undefined) addRequests("join", isSearch, agent);
    }
  }

  #addProbes(now: number, route: Route, addRequests: AddRequests): void {
    if (this.#unacknowledged && this.#unacknowledged.pingAt <= now) {
      this.#unacknowledged.pingAt = now + RETRY_INTERVAL;
      // The retries continue the series if the primary is silent too.
      if (this.#retryCount === 0) addRequests("ping", true, route.primary, route.backup);
    }
    if (Math.min(this.#positionProbeAt, this.#backupProbeAt) <= now) {
      this.#positionProbeAt = Infinity;
      this.#backupProbeAt = now + this.#backupProbeInterval;
      this.#backupProbeInterval = Math.min(4 * this.#backupProbeInterval, MAX_BACKUP_PROBE_INTERVAL);
      addRequests("probe", false, route.backup);
    }
    if (this.#spareProbeAt <= now) {
      this.#spareProbeAt = now + SPARE_PROBE_INTERVAL;
      addRequests("probe", false, route.spare);
    }
  }
}

type AddRequests = (type: Request["type"], isSearch: boolean, ...destinations: (Address | undefined)[]) => void;
