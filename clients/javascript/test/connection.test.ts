/** How a connection chooses among relays, against an agent that this file plays. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { gcm } from "@noble/ciphers/aes.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { Connection, type Path } from "../src/connection.js";
import type { ConnectToken } from "../src/token.js";
import { Writer } from "../src/wire.js";

const AGENT = "04c00002011b58";
const PORT = { transport: "udp", number: 1 } as const;
const SALT = new Uint8Array(16);
const TOKEN: ConnectToken = {
  matchId: new Uint8Array(8),
  matchName: utf8ToBytes("duel"),
  ports: [PORT],
  agents: [AGENT],
  claims: new Uint8Array(20),
  secret: new Uint8Array(32),
};
const HASH = blake3(concatBytes(utf8ToBytes("session"), SALT), { key: TOKEN.secret });
const KEY = HASH.subarray(0, 16);
const [CLIENT_DATA, AGENT_DATA, CHALLENGE] = [0x10, 0x18, 0x19];
const EMPTY_DATA_BODY = [0, 0, 0, 0, 0, 0];

/** Records the first byte of the address cookie of each data packet. */
class RecordingPath implements Path {
  cookies: (number | undefined)[] = [];

  sendPacket(_destination: string, packet: Uint8Array): void {
    if (packet[0] !== CLIENT_DATA) return;
    const cipher = gcm(KEY, Uint8Array.of(1, ...packet.subarray(17, 28)), packet.subarray(0, 28));
    this.cookies.push(cipher.decrypt(packet.subarray(28))[0]);
  }
}

/** Returns a connection that has joined through the first of two paths at time 0. */
function createFixture() {
  const connection = new Connection(0, TOKEN, SALT, { port: PORT, joinTimeout: 30_000, silenceTimeout: 60_000 });
  const paths = [new RecordingPath(), new RecordingPath()] as const;
  paths.forEach((path) => connection.addPath(path));
  let packetNumber = 0;
  const deliverPacket = (now: number, path: Path, type: number, body: number[]) => {
    const counters = new Writer().writeInteger(1, 5).writeInteger(++packetNumber, 6).getBytes();
    const header = Uint8Array.of(type, ...HASH.subarray(16, 24), ...counters);
    const ciphertext = gcm(KEY, Uint8Array.of(0, ...counters), header).encrypt(Uint8Array.from(body));
    const isAnswer = connection.handlePacket(now, path, AGENT, concatBytes(header, ciphertext));
    connection.transmitPackets(now);
    return isAnswer;
  };
  deliverPacket(0, paths[0], AGENT_DATA, EMPTY_DATA_BODY);
  assert(connection.isConnected);
  return { connection, paths, deliverPacket };
}

await test("answers a challenge on its own path, with the cookie of that path", () => {
  const { connection, paths, deliverPacket } = createFixture();
  deliverPacket(10, paths[1], CHALLENGE, [7, 0, 0, 0, 0, 0, 0, 0]);
  assert.equal(connection.activePath, paths[0]);
  assert.deepEqual(paths[1].cookies, [7]);
  assert(!paths[0].cookies.includes(7));
});

await test("changes its path only once the active one is silent or gone", () => {
  const { connection, paths, deliverPacket } = createFixture();
  deliverPacket(99, paths[1], AGENT_DATA, EMPTY_DATA_BODY);
  assert.equal(connection.activePath, paths[0]);
  deliverPacket(100, paths[1], AGENT_DATA, EMPTY_DATA_BODY);
  deliverPacket(101, paths[0], AGENT_DATA, EMPTY_DATA_BODY);
  assert.equal(connection.activePath, paths[1]);
  connection.removePath(paths[1]);
  assert.equal(connection.activePath, paths[0]);
});

await test("takes updates for no answers once its own packets stay unacknowledged", () => {
  const { connection, paths, deliverPacket } = createFixture();
  connection.inputs.pushFrame(Uint8Array.of(1));
  assert(deliverPacket(100, paths[0], AGENT_DATA, EMPTY_DATA_BODY));
  assert(!deliverPacket(1200, paths[0], AGENT_DATA, EMPTY_DATA_BODY));
  assert(deliverPacket(1300, paths[0], CHALLENGE, [7, 0, 0, 0, 0, 0, 0, 0]));
});

await test("ends a silent session at its timeout, and always has a later deadline until then", () => {
  const { connection, paths } = createFixture();
  let now = 0;
  for (; !connection.disconnectReason; connection.transmitPackets(now)) {
    assert(connection.getDeadline() > now);
    now = connection.getDeadline();
    if (now > 10_000) paths.forEach((path) => connection.removePath(path));
  }
  assert.deepEqual([connection.disconnectReason, Math.floor(now / 1000)], ["silence_timeout", 60]);
  assert(paths[1].cookies.length > 0, "the second path was not searched");
});
