// The tick server on Node. Its noise comes from the thread pool and from code that is hot enough
// for the optimising compiler, and each tick leaves garbage. An optional second argument is the
// number of entities on its heap.
import { randomBytes } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";
import { performance } from "node:perf_hooks";
import { argv, stdout } from "node:process";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

const MODULUS = 1_000_000_007;
const TICK_MILLISECONDS = 1000 / 30;

const players = new Map();

function createEntity(index) {
  const inventory = Array.from({ length: 16 }, () => Math.floor(Math.random() * 16));
  return { name: `entity ${index}`, position: [Math.random(), 0, 0], inventory };
}

const entities = Array.from({ length: Number(argv[3] ?? 0) }, (_, index) => createEntity(index));

// In each tick, a tenth of the first twentieth of the entities is replaced.
function replaceEntities() {
  for (let count = 0; count < entities.length / 200; count += 1) {
    const index = Math.floor((Math.random() * entities.length) / 20);
    entities[index] = createEntity(index);
  }
}

function applyInput(source, line, sendUpdate) {
  const player = players.get(source) ?? { sendUpdate, inputCount: 0, inputDigest: 0 };
  players.set(source, player);
  player.inputCount += 1;
  player.inputDigest = (player.inputDigest * 31 + Number(line)) % MODULUS;
}

async function createNoise() {
  const seed = (await promisify(randomBytes)(4)).readUInt32LE() + Date.now();
  const particles = Array.from({ length: 2000 }, () => ({ position: Math.sin(Math.random()) }));
  return particles.reduce((sum, { position }) => sum + Math.floor(position * 1e6), seed) % MODULUS;
}

const port = Number(argv[2]);
const socket = createSocket("udp4", (line, source) => {
  const sendUpdate = (update) => socket.send(update, source.port, source.address);
  applyInput(`${source.address}:${source.port}`, line.toString(), sendUpdate);
});
const listener = createServer({ noDelay: true }, (connection) => {
  const sendUpdate = (update) => connection.write(update);
  connection.on("close", () => players.delete(connection));
  createInterface(connection)
    .on("line", (line) => applyInput(connection, line, sendUpdate))
    .on("error", () => connection.destroy());
});
await once(socket.bind(port, "127.0.0.1"), "listening");
await once(listener.listen(port, "127.0.0.1"), "listening");
stdout.write("ready\n");

const startTime = performance.now();
for (let tick = 1, state = 0; ; tick += 1) {
  await setTimeout(Math.max(1, startTime + tick * TICK_MILLISECONDS - performance.now()));
  replaceEntities();
  const noise = await createNoise();
  state = (state * 31 + noise) % MODULUS;
  for (const { sendUpdate, inputCount, inputDigest } of players.values()) {
    sendUpdate(`${tick} ${noise} ${state} ${inputCount} ${inputDigest}\n`);
  }
}
