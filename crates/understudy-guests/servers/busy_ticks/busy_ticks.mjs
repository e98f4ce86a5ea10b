// Like busy_ticks.cpp, with a worker as the timer thread. Usage: busy_ticks.mjs ROUNDS PORT
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { performance } from "node:perf_hooks";
import process from "node:process";
import { setTimeout } from "node:timers/promises";
import { URL } from "node:url";
import { Worker, isMainThread } from "node:worker_threads";

function runRound(round) {
  const cells = new Map();
  for (let index = 0; index < 1000; index++) {
    const cell = (index * 7919 + round) % 97;
    if (!cells.has(cell)) cells.set(cell, []);
    cells.get(cell).push(index * 31 % 1009);
  }
  let total = 0;
  for (const [cell, members] of cells) {
    members.sort((first, second) => first - second);
    total += cell * members[0] + String(members.at(-1)).length;
  }
  return total;
}

while (!isMainThread) await setTimeout(10);
await once(new Worker(new URL(import.meta.url)), "online");
const socket = createSocket("udp4").bind(Number(process.argv[3]), "127.0.0.1");
const [, player] = await once(socket, "message");
for (let tick = 0, tickTime = performance.now(); ; tick++) {
  tickTime = Math.max(tickTime + 1000 / 30, performance.now());
  await setTimeout(Math.max(1, tickTime - performance.now()));
  let total = 0;
  for (let round = 0; round < Number(process.argv[2]); round++) total += runRound(round);
  socket.send(`${tick} ${total}`, player.port, player.address);
}
