/** The page of the browser test. It plays as two players, and records every gap and duplicate that they see. */

import { createWebSocketClass, MatchSession } from "../src/index.js";

const AGENT_DATA_TYPE = 0x18;
const INPUT_INTERVAL = 20;
const LARGE_MESSAGE_BYTES = 400_000;

const report = {
  errors: [] as string[],
  /** The other messages and the events of the WebSocket. */
  events: [] as string[],
  tickCount: 0,
  textEchoCount: 0,
  datagramEchoCount: 0,
  longestGapMilliseconds: 0,
  /** The relay that the player with the WebSocket has last heard from, and the epoch of the other player. */
  relay: "",
  epoch: 0,
};

function checkValue(name: string, actual: unknown, expected: unknown): void {
  if (actual !== expected) report.errors.push(`${name} is ${String(actual)}; expected ${String(expected)}`);
}

class ObservedWebSocket extends WebSocket {
  constructor(url: string, protocol: string) {
    super(url, protocol);
    this.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>) => {
      // An IPv4 address has 7 bytes, and the type of the packet follows.
      if (new Uint8Array(data)[7] === AGENT_DATA_TYPE) report.relay = url;
    });
  }
}

/** Drops a tenth of the packets in each direction, as the path between a relay and an agent might. */
class LossyWebSocket extends WebSocket {
  constructor(url: string, protocol: string) {
    super(url, protocol);
    this.addEventListener("message", (event: MessageEvent<ArrayBuffer>) => {
      if (event.data.byteLength > 0 && Math.random() < 0.1) event.stopImmediatePropagation();
    });
  }

  override send(data: Uint8Array): void {
    if (data.length === 0 || Math.random() >= 0.1) super.send(data);
  }
}

/** Returns a function that closes the player. */
function playOverDatagrams(token: string, relays: string[], port: number): () => void {
  const createPayload = (index: number) => new Uint8Array(index % 50 === 0 ? 20_000 : index % 50).fill(index);
  const session: MatchSession = new MatchSession({
    token,
    relays,
    port: { transport: "udp", number: port },
    webSocketClass: LossyWebSocket,
    onUpdate: (payload) => {
      checkValue("a datagram", payload.join(), createPayload(report.datagramEchoCount++).join());
      report.epoch = session.epoch;
    },
    onDisconnect: (reason) => report.events.push(`disconnect ${reason}`),
  });
  let inputCount = 0;
  const timer = setInterval(
    () => (inputCount = session.sendInput(createPayload(inputCount)) ?? inputCount),
    INPUT_INTERVAL,
  );
  return () => {
    clearInterval(timer);
    session.close();
  };
}

/** Uses only the interface of `WebSocket`. */
function playOverWebSocket(): () => void {
  const socket = new WebSocket("ws://game.example/room?id=7", ["game.1"]);
  const largeMessage = Uint8Array.from({ length: LARGE_MESSAGE_BYTES }, (_, index) => index % 251);
  let [inputCount, lastTickAt] = [0, NaN];
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    report.events.push(`open ${socket.protocol}`);
    socket.send(new Blob([largeMessage]));
    socket.send("after the blob");
    setInterval(() => socket.send(`echo ${inputCount++}`), INPUT_INTERVAL);
  };
  socket.addEventListener("message", ({ data }: MessageEvent<string | ArrayBuffer>) => {
    if (typeof data !== "string") {
      report.events.push(`binary ${String(new Uint8Array(data).join() === largeMessage.join())}`);
    } else if (data.startsWith("tick")) {
      checkValue("a tick", data, `tick ${report.tickCount++}`);
      report.longestGapMilliseconds = Math.max(report.longestGapMilliseconds, performance.now() - lastTickAt || 0);
      lastTickAt = performance.now();
    } else if (data.startsWith("echo")) {
      checkValue("an echo", data, `echo ${report.textEchoCount++}`);
    } else {
      report.events.push(data);
    }
  });
  socket.onerror = (event) => report.errors.push((event as ErrorEvent).message);
  socket.onclose = ({ code, reason, wasClean }) => report.events.push(`close ${code} ${reason} ${wasClean}`);
  return () => socket.close(4000, "done");
}

function startPlayers(token: string, relays: string[], port: number): void {
  globalThis.WebSocket = createWebSocketClass({ token, relays, webSocketClass: ObservedWebSocket });
  const closers = [playOverDatagrams(token, relays, port), playOverWebSocket()];
  Object.assign(globalThis, { closePlayers: () => closers.forEach((closePlayer) => closePlayer()) });
}

addEventListener("error", (event) => report.errors.push(event.message));
Object.assign(globalThis, { report, startPlayers });
