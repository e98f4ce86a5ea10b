/** The sender of inputs against the receiver of updates, which are the two halves of one stream format. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { InputSender, MAX_MESSAGE_BYTES, UpdateReceiver } from "../src/streams.js";

/** Returns a seeded generator of integers below its argument. */
function createRandom(state: number): (limit: number) => number {
  return (limit) => (state = (state * 48_271) % 0x7fff_ffff) % limit;
}

await test("delivers each frame once and in order despite loss, duplicates, reordering and restarts", () => {
  for (let seed = 1; seed <= 20; seed++) {
    const getRandom = createRandom(seed);
    const [sender, receiver] = [new InputSender(), new UpdateReceiver()];
    const frames = Array.from({ length: 60 }, (_, index) =>
      new Uint8Array([0, 1, getRandom(3000), MAX_MESSAGE_BYTES][getRandom(4)] ?? 0).fill(index),
    );
    const receivedFrames = [];
    let [now, lastPacketNumber, highestPacketNumber] = [0, 0, 0];
    const deliveries = new Map<number, (() => void)[]>();
    const sendPacket = (deliverPacket: () => void) => {
      for (let copyCount = [0, 1, 1, 1, 2][getRandom(5)] ?? 0; copyCount > 0; copyCount--) {
        const time = now + 5 + getRandom(10);
        deliveries.set(time, [...(deliveries.get(time) ?? []), deliverPacket]);
      }
    };
    for (; sender.acknowledgedCount < frames.length; now++) {
      assert(now < 100_000, `seed ${seed} is stalled at frame ${sender.acknowledgedCount}`);
      deliveries.get(now)?.forEach((deliverPacket) => deliverPacket());
      for (let frame; (frame = receiver.takeFrame());) receivedFrames.push(frame);
      assert(sender.acknowledgedCount <= receivedFrames.length);
      const frame = frames[sender.inputCount];
      if (frame && sender.hasCapacity(frame.length)) sender.pushFrame(frame);
      if (getRandom(300) === 0) sender.restartTransmission();
      sender.handleTimeout(now);
      while (sender.canTransmit()) {
        const packetNumber = ++lastPacketNumber;
        const { offset, bytes } = sender.takeTransmission(now, packetNumber, 1000 + getRandom(200));
        sendPacket(() => {
          highestPacketNumber = Math.max(highestPacketNumber, packetNumber);
          receiver.receiveBytes(now, offset, bytes);
        });
      }
      if (receiver.acknowledgementDeadline <= now) {
        const acknowledgement = receiver.createAcknowledgement(highestPacketNumber);
        receiver.recordAcknowledgement();
        sendPacket(() => sender.handleAcknowledgement(now, acknowledgement));
      }
    }
    assert.deepEqual(receivedFrames, frames);
  }
});
