// Like background_job.c, with a worker that searches paths and parses JSON. Usage: background_job.mjs ROUNDS
import { writeSync } from "node:fs";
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
  let jobMilliseconds = -1, longestGap = 0;
  const worker = new Worker(new URL(import.meta.url), { workerData: Number(process.argv[2]) });
  worker.on("message", (milliseconds) => { jobMilliseconds = milliseconds; });
  let tickTime = performance.now(), previousTime = tickTime;
  while (jobMilliseconds < 0) {
    tickTime += 1000 / 30;
    await setTimeout(Math.max(1, tickTime - performance.now()));
    const now = performance.now();
    longestGap = Math.max(longestGap, now - previousTime);
    previousTime = now;
  }
  writeSync(2, `${Math.round(jobMilliseconds * 1000)} ${Math.round(longestGap * 1000)}`);
} else {
  const start = performance.now();
  let total = 0;
  for (let round = 0; round < workerData; round++) total += findPathCost(round);
  writeSync(1, `${total}\n`);
  parentPort.postMessage(performance.now() - start);
}
