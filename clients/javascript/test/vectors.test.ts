/** The test vectors of the protocol's specification, which this file reads from there. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { SessionCodec } from "../src/packets.js";
import { parseToken } from "../src/token.js";

const SPECIFICATION = readFileSync(new URL("../../../../docs/protocol.md", import.meta.url), "utf8");

function findVector(name: string): string {
  const value = new RegExp(`^${name} {2,}(\\S+)$`, "m").exec(SPECIFICATION)?.[1];
  assert(value !== undefined, `the specification has no vector "${name}"`);
  return value;
}

function createCodec(): SessionCodec {
  return new SessionCodec(parseToken(findVector("token")), new Uint8Array(16).fill(2));
}

await test("parses the token", () => {
  const { matchId, ports, agents } = parseToken(` ${findVector("token")}\n`);
  assert.equal(bytesToHex(matchId), "0102030405060708");
  assert.deepEqual(ports, [{ transport: "udp", number: 27960 }]);
  assert.deepEqual(agents, ["04c00002011b58"]);
  assert.equal(bytesToHex(createCodec().sessionId), findVector("session id"));
});

await test("refuses each truncated token", () => {
  const token = findVector("token");
  for (let length = 0; length < token.length; length++) {
    assert.throws(() => parseToken(token.slice(0, length)), TypeError);
  }
});

await test("builds the packets of a client", () => {
  const codec = createCodec();
  const request = { port: { transport: "udp", number: 27960 }, cookie: new Uint8Array(16) } as const;
  assert.equal(bytesToHex(codec.encodeJoin(0, request).subarray(-16)), findVector("join tag"));
  assert.equal(bytesToHex(codec.encodeLocateRequest().subarray(-16)), findVector("locate tag"));
  codec.encodeJoin(0);
  const status = { addressCookie: new Uint8Array(8), announcementVersion: 1, silenceMilliseconds: 0 };
  const acknowledgement = { receivedOffset: 0, consumedOffset: 0, packetNumber: 2, ranges: [] };
  const part = { flags: 0, offset: 0, bytes: Uint8Array.of(0, 2, ...utf8ToBytes("hi")) };
  assert.equal(bytesToHex(codec.encodeData(1, status, acknowledgement, () => part)), findVector("packet"));
});

await test("opens the packet of an agent, and none with an altered or a missing byte", () => {
  const [codec, packet] = [createCodec(), hexToBytes(findVector("agent packet"))];
  assert.deepEqual(codec.decodePacket(packet), {
    type: "data",
    epoch: 1,
    packetNumber: 3,
    announcementVersion: 1,
    route: { epoch: 1, primary: "04c00002011b58", backup: "04c00002021b58", spare: undefined },
    acknowledgement: { receivedOffset: 300, consumedOffset: 4, packetNumber: 3, ranges: [{ start: 400, end: 500 }] },
    flags: 1,
    offset: 7,
    bytes: Uint8Array.of(0, 2, ...utf8ToBytes("ok")),
  });
  for (let index = 0; index < packet.length; index++) {
    assert.equal(codec.decodePacket(packet.map((byte, other) => byte ^ Number(other === index))), undefined);
    assert.equal(codec.decodePacket(packet.subarray(0, index)), undefined);
  }
});
