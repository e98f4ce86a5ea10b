// Like background_job.c, with a worker that searches paths and parses JSON. Usage: background_job.mjs ROUNDS PORT
import { createSocket } from "node:dgram";
import { performance } from "node:perf_hooks";
import process from "node:process";
import { setTimeout } from "node:timers/promises";
import { URL } from "node:url";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

function findPathCost(seed) {
  const size = 100, costs = new Map([[0, 0]]), queue = [{ x: 0, y: 0 }];
  for (const { x, y } of queue) {
    for (const [u, v] of [[x + 1, y], [x - 1, y], [x, y + 1], [x, y - 1]]) {
      const cost = costs.get(y * size + x) + 1 + ((u * 7919 ^ v * 104729 ^ seed) & 7);
      if (u < 0 || v < 0 || u >= size || v >= size || cost >= (costs.get(v * size + u) ?? 1e9)) continue;
      costs.set(v * size + u, cost);
      queue.push({ x: u, y: v });
    }
  }
  return costs.get(size * size - 1) + JSON.parse(JSON.stringify(queue.slice(0, 2000)))[77].x;
}

if (isMainThread) {
  const player = { port: 0, address: "" };
  let finishedCount = 0, result = 0;
  const worker = new Worker(new URL(import.meta.url), { workerData: Number(process.argv[2]) });
  worker.on("message", (total) => { finishedCount++; result = total; });
  const socket = createSocket("udp4").on("message", (text, address) => {
    Object.assign(player, address);
    if (String(text) === "job") worker.postMessage(true);
  });
  socket.bind(Number(process.argv[3]), "127.0.0.1");
  for (let tickTime = performance.now(); ;) {
    tickTime += 1000 / 30;
    await setTimeout(Math.max(1, tickTime - performance.now()));
    if (player.port) socket.send(`${finishedCount} ${result}`, player.port, player.address);
    worker.postMessage(false);
  }
} else {
  parentPort.on("message", (hasJob) => {
    if (!hasJob) return;
    let total = 0;
    for (let round = 0; round < workerData; round++) total += findPathCost(round);
    parentPort.postMessage(total);
  });
}
