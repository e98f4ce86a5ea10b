/** Which relays a session connects to, with a virtual clock. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { Connection } from "../src/connection.js";
import { RelaySet, type WebSocketConstructor } from "../src/relays.js";

const PORT = { transport: "udp", number: 1 } as const;

/** Runs for 20 s with relays that are never silent. Returns the URLs in the order of their connections. */
function listConnectedUrls(context: TestContext, urls: string[], hasUplink: (url: string) => boolean): string[] {
  const sockets: MockSocket[] = [];
  class MockSocket {
    readonly OPEN = 1;
    readonly url: string;
    readyState = 0;
    onopen: (() => void) | null = null;
    onmessage: ((event: { data: ArrayBuffer }) => void) | null = null;

    constructor(url: string) {
      this.url = url;
      sockets.push(this);
    }

    send = () => undefined;
    close = () => undefined;
  }
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const [matchId, claims, secret] = [new Uint8Array(8), new Uint8Array(20), new Uint8Array(32)];
  const token = { matchId, matchName: Uint8Array.of(97), ports: [PORT], agents: ["04c00002011b58"], claims, secret };
  const options = { port: PORT, joinTimeout: 30_000, silenceTimeout: 60_000 };
  const connection = new Connection(now, token, new Uint8Array(16), options);
  // Each relay delivers packets, whose only byte says whether they are answers.
  context.mock.method(
    connection,
    "handlePacket",
    (...[, , , bytes]: Parameters<Connection["handlePacket"]>) => bytes[0] === 1,
  );
  const relays = new RelaySet(urls, connection, MockSocket as unknown as WebSocketConstructor, () => undefined);
  for (; now < 20_000; now += 500) {
    for (const socket of sockets) {
      const isOpening = socket.readyState === 0;
      socket.readyState = socket.OPEN;
      if (isOpening) socket.onopen?.();
      socket.onmessage?.({ data: Uint8Array.of(4, 192, 0, 2, 1, 27, 88, Number(hasUplink(socket.url))).buffer });
    }
    relays.maintainLinks(now);
    assert(relays.getDeadline() > now);
  }
  return sockets.map((socket) => socket.url);
}

await test("tries further relays until an agent answers through one", (context) => {
  const urls = listConnectedUrls(context, ["a", "b", "c", "d", "e"], (url) => url === "d");
  assert.deepEqual(urls, ["a", "b", "c", "d"]);
});

await test("reconnects to a single URL while no agent answers", (context) => {
  assert(listConnectedUrls(context, ["a"], () => false).length >= 6);
});
