/** The two reliable byte streams of a session. Times are in milliseconds. */

import type { Acknowledgement, Range } from "./packets.js";
import { DecodeError, StreamBuffer } from "./wire.js";

/** The largest input or update. */
export const MAX_MESSAGE_BYTES = 65_507;

const WINDOW_BYTES = 256 << 10;
const END_LENGTH = 0xffff;
const FRAME_PREFIX_BYTES = 2;
const MAX_RANGE_COUNT = 32;
const ACKNOWLEDGEMENT_DELAY = 50;
const URGENT_ACKNOWLEDGEMENT_BYTES = 8 << 10;
const INITIAL_CONGESTION_WINDOW = 64 << 10;
const MIN_CONGESTION_WINDOW = 32 << 10;
const MAX_TIMEOUT = 1000;

/** A datagram or a segment, or the end of a TCP stream. */
export type Frame = Uint8Array<ArrayBuffer> | "end";

/** Returns the length field of the frame at the start of `buffer`, if that has arrived. */
function peekLength(buffer: StreamBuffer): number | undefined {
  const [highByte, lowByte] = buffer.getBytes();
  return highByte === undefined || lowByte === undefined ? undefined : highByte * 256 + lowByte;
}

interface Segment extends Range {
  packetNumber: number;
  sentAt: number;
}

/** Keeps each input until the program has read it, and sends it until a primary has it. */
export class InputSender {
  inputCount = 0;
  acknowledgedCount = 0;
  /** The time at which `handleTimeout` must be called. */
  deadline = Infinity;
  readonly #buffer = new StreamBuffer();
  #nextOffset = 0;
  /** In the order of their packets. */
  #sentSegments: Segment[] = [];
  #lostRanges: Range[] = [];
  #congestionWindow = INITIAL_CONGESTION_WINDOW;
  /** A loss below this offset belongs to the latest reduction of the congestion window. */
  #recoveryOffset = 0;
  #roundTripTime = 100;
  #roundTripDeviation = 25;
  #timeoutCount = 0;

  /** The bytes of the unacknowledged inputs. */
  get bufferedLength(): number {
    return this.#buffer.length;
  }

  hasCapacity(length: number): boolean {
    return this.#buffer.length + length < WINDOW_BYTES;
  }

  pushFrame(frame: Uint8Array | "end"): number {
    const length = frame === "end" ? END_LENGTH : frame.length;
    this.#buffer.appendBytes([length >> 8, length & 0xff]);
    if (frame !== "end") this.#buffer.appendBytes(frame);
    return ++this.inputCount;
  }

  #getSendableEnd(): number {
    const bytesInFlight = this.#sentSegments.reduce((sum, { start, end }) => sum + end - start, 0);
    const congestionLimit = this.#nextOffset + this.#congestionWindow - bytesInFlight;
    return Math.min(this.#buffer.endOffset, this.#buffer.startOffset + WINDOW_BYTES, congestionLimit);
  }

  canTransmit(): boolean {
    return this.#lostRanges.length > 0 || this.#nextOffset < this.#getSendableEnd();
  }

  /** Returns the bytes for the packet `packetNumber`, which are lost ones if there are any. */
  takeTransmission(now: number, packetNumber: number, capacity: number) {
    const lostRange = this.#lostRanges.shift();
    const start = lostRange?.start ?? this.#nextOffset;
    const end = Math.min(start + capacity, lostRange?.end ?? Math.max(start, this.#getSendableEnd()));
    if (lostRange && end < lostRange.end) this.#lostRanges.unshift({ start: end, end: lostRange.end });
    this.#nextOffset = Math.max(this.#nextOffset, end);
    if (start < end) {
      this.#sentSegments.push({ start, end, packetNumber, sentAt: now });
      if (this.deadline === Infinity) this.#restartTimer(now);
    }
    return { offset: start, bytes: this.#buffer.getBytes(start, end), isRepeated: lostRange !== undefined };
  }

  #restartTimer(now: number): void {
    const timeout = this.#roundTripTime + 4 * this.#roundTripDeviation + ACKNOWLEDGEMENT_DELAY;
    const backedOffTimeout = Math.min(timeout * 2 ** this.#timeoutCount, Math.max(timeout, MAX_TIMEOUT));
    this.deadline = this.#sentSegments.length > 0 ? now + backedOffTimeout : Infinity;
  }

  /** Repeats one packet, whose answer shows what else is lost. */
  handleTimeout(now: number): void {
    if (now < this.deadline) return;
    this.#lostRanges.push(...this.#sentSegments.splice(0, 1));
    this.#timeoutCount++;
    this.deadline = Infinity;
  }

  handleAcknowledgement(now: number, acknowledgement: Acknowledgement): void {
    const { packetNumber, ranges } = acknowledgement;
    const receivedOffset = Math.min(acknowledgement.receivedOffset, this.#buffer.endOffset);
    const isMissing = ({ start, end }: Range) =>
      end > receivedOffset &&
      !ranges.some((range) => range.start <= Math.max(start, receivedOffset) && end <= range.end);
    const previousCount = this.#sentSegments.length;
    const remainingSegments = [];
    for (const segment of this.#sentSegments) {
      if (!isMissing(segment)) {
        this.#congestionWindow = Math.min(this.#congestionWindow + (segment.end - segment.start) / 8, WINDOW_BYTES);
        if (segment.packetNumber === packetNumber) this.#recordRoundTrip(now - segment.sentAt);
      } else if (segment.packetNumber > packetNumber) {
        remainingSegments.push(segment);
      } else {
        this.#lostRanges.push(segment);
        if (segment.start >= this.#recoveryOffset) {
          this.#congestionWindow = Math.max(this.#congestionWindow / 2, MIN_CONGESTION_WINDOW);
          this.#recoveryOffset = this.#nextOffset;
        }
      }
    }
    this.#congestionWindow = Math.floor(this.#congestionWindow);
    this.#sentSegments = remainingSegments;
    this.#lostRanges = this.#lostRanges.filter(isMissing);
    for (const range of [...this.#sentSegments, ...this.#lostRanges])
      range.start = Math.max(range.start, receivedOffset);
    this.#nextOffset = Math.max(this.#nextOffset, receivedOffset);
    if (remainingSegments.length < previousCount) {
      this.#timeoutCount = 0;
      this.#restartTimer(now);
    }
    this.acknowledgeInputs(acknowledgement.consumedOffset);
  }

  #recordRoundTrip(sample: number): void {
    this.#roundTripDeviation += (Math.abs(sample - this.#roundTripTime) - this.#roundTripDeviation) / 4;
    this.#roundTripTime += (sample - this.#roundTripTime) / 8;
  }

  /** Counts and discards the inputs that end at or before `consumedOffset`. */
  acknowledgeInputs(consumedOffset: number): void {
    for (let length; (length = peekLength(this.#buffer)) !== undefined; this.acknowledgedCount++) {
      const frameLength = FRAME_PREFIX_BYTES + (length === END_LENGTH ? 0 : length);
      if (this.#buffer.startOffset + frameLength > consumedOffset) return;
      this.#buffer.takeBytes(frameLength);
    }
  }

  /** Sends all unacknowledged inputs again, since a new primary or a new path may lack them. */
  restartTransmission(): void {
    this.#nextOffset = this.#buffer.startOffset;
    this.#sentSegments = [];
    this.#lostRanges = [];
    this.#timeoutCount = 0;
    this.deadline = Infinity;
  }
}

/** Puts the updates in order. */
export class UpdateReceiver {
  /** The time by which an acknowledgement must be sent. */
  acknowledgementDeadline = Infinity;
  readonly #buffer = new StreamBuffer();
  /** The bytes after a gap, sorted and disjoint. The window bounds them. */
  #earlyChunks: { offset: number; bytes: Uint8Array }[] = [];
  #acknowledgedOffset = 0;

  get receivedOffset(): number {
    return this.#buffer.endOffset;
  }

  scheduleAcknowledgement(deadline: number): void {
    this.acknowledgementDeadline = Math.min(this.acknowledgementDeadline, deadline);
  }

  receiveBytes(now: number, offset: number, bytes: Uint8Array): void {
    const end = offset + bytes.length;
    if (bytes.length === 0 || end > this.receivedOffset + WINDOW_BYTES) return;
    const isInOrder = offset === this.receivedOffset && this.#earlyChunks.length === 0;
    const chunks = [...this.#earlyChunks, { offset, bytes }].sort((left, right) => left.offset - right.offset);
    this.#earlyChunks = [];
    let coveredOffset = this.receivedOffset;
    for (const chunk of chunks) {
      const start = Math.max(chunk.offset, coveredOffset);
      const newBytes = chunk.bytes.subarray(start - chunk.offset);
      if (newBytes.length === 0) continue;
      if (start === this.receivedOffset) this.#buffer.appendBytes(newBytes);
      else this.#earlyChunks.push({ offset: start, bytes: newBytes });
      coveredOffset = start + newBytes.length;
    }
    const isUrgent = !isInOrder || this.receivedOffset - this.#acknowledgedOffset >= URGENT_ACKNOWLEDGEMENT_BYTES;
    this.scheduleAcknowledgement(now + (isUrgent ? 0 : ACKNOWLEDGEMENT_DELAY));
  }

  /** @throws DecodeError if the frame is invalid. */
  takeFrame(): Frame | undefined {
    const length = peekLength(this.#buffer);
    if (length === undefined) return undefined;
    if (length === END_LENGTH) {
      this.#buffer.takeBytes(FRAME_PREFIX_BYTES);
      return "end";
    }
    if (length > MAX_MESSAGE_BYTES) throw new DecodeError(`an update has ${length} bytes`);
    if (this.#buffer.length < FRAME_PREFIX_BYTES + length) return undefined;
    return this.#buffer.takeBytes(FRAME_PREFIX_BYTES + length).slice(FRAME_PREFIX_BYTES);
  }

  /** Describes what has arrived, in the packets up to `packetNumber`. */
  createAcknowledgement(packetNumber: number): Acknowledgement {
    const ranges: Range[] = [];
    for (const { offset, bytes } of this.#earlyChunks) {
      const lastRange = ranges.at(-1);
      if (lastRange?.end === offset) lastRange.end += bytes.length;
      else ranges.push({ start: offset, end: offset + bytes.length });
    }
    const [receivedOffset, consumedOffset] = [this.receivedOffset, this.#buffer.startOffset];
    return { receivedOffset, consumedOffset, packetNumber, ranges: ranges.slice(0, MAX_RANGE_COUNT) };
  }

  /** Notes that an acknowledgement has left for the primary. */
  recordAcknowledgement(): void {
    this.acknowledgementDeadline = Infinity;
    this.#acknowledgedOffset = this.receivedOffset;
  }
}
