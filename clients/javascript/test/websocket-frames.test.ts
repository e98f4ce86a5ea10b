/** The parser of a server's stream, on the examples of RFC 6455 and on invalid frames. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { Opcode, ServerStream } from "../src/websocket-frames.js";

/** Returns the messages in `text`, whose bytes arrive one at a time. */
function parseMessages(text: string) {
  const stream = new ServerStream([]);
  return [...hexToBytes(text.replaceAll(" ", ""))]
    .flatMap((byte) => {
      stream.appendBytes(Uint8Array.of(byte));
      return stream.takeMessage() ?? [];
    })
    .map(({ opcode, payload }) => [opcode, new TextDecoder().decode(payload)]);
}

await test("joins the fragments of a message around a control frame", () => {
  const expected = [
    [Opcode.ping, ""],
    [Opcode.text, "Hello"],
    [Opcode.binary, "a".repeat(256)],
  ];
  assert.deepEqual(parseMessages(`0103 48656c 8900 8002 6c6f 827e0100 ${"61".repeat(256)}`), expected);
});

await test("refuses invalid frames", () => {
  for (const text of ["c100", "8300", "8180", "8000", "0100 0100", "0900", "827f ffffffffffffffff"]) {
    assert.throws(() => parseMessages(text), Error, text);
  }
});

await test("refuses a response that does not accept the key", () => {
  for (const [response, expected] of [
    ["HTTP/1.1 403 Forbidden\r\n\r\n", /403 Forbidden/],
    ["HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: x\r\n\r\n", /does not match/],
  ] as const) {
    const stream = new ServerStream([]);
    stream.appendBytes(utf8ToBytes(response));
    assert.throws(() => stream.takeResponse(), expected);
  }
});
