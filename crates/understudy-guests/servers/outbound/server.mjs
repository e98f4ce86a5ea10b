// Calls backend.py and Redis with node:https, grpc-js and ioredis. Arguments: PORT CERTIFICATE.

import assert from "node:assert";
import { Buffer } from "node:buffer";
import console from "node:console";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import https from "node:https";
import { createServer } from "node:net";
import process from "node:process";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";

import grpc from "@grpc/grpc-js";
import { Redis } from "ioredis";

const [port, certificatePath] = process.argv.slice(2);
const agent = new https.Agent({ keepAlive: true, ca: readFileSync(certificatePath) });
const database = new Redis({ host: "localhost", maxRetriesPerRequest: 0 });
const client = new grpc.Client("backend.test:50051", grpc.credentials.createInsecure());
/** @type {grpc.ClientDuplexStream<string, string> | undefined} */
let stream;

/** @param {string} request */
async function callHttps(request) {
  const call = https.request("https://backend.test:8443/", { method: "POST", agent });
  // A reset between the headers and the body also fails the request, which would end the process.
  call.on("error", (error) => console.log(request, error.message));
  const [response] = await once(call.end(request), "response");
  return (await text(response)) === request;
}

/** @param {string} request */
async function callGrpc(request) {
  const metadata = new grpc.Metadata({ waitForReady: true });
  const encodeRequest = (/** @type {string} */ message) => Buffer.from(message);
  stream ??= client
    .makeBidiStreamRequest("/Ledger/Record", encodeRequest, String, metadata)
    .on("error", () => (stream = undefined));
  stream.write(request);
  return (await once(stream, "data"))[0] === request;
}

/** @param {string} request */
async function callRedis(request) {
  return (await database.rpush("ledger", request)) > 0;
}

assert(await callHttps("node-start"));
const [player] = await once(createServer().listen(Number(port)), "connection");
for await (const line of createInterface(player)) {
  const protocols = [];
  for (const [name, call] of Object.entries({ https: callHttps, grpc: callGrpc, redis: callRedis })) {
    if (await call(line).catch((error) => console.log(line, error.message))) {
      protocols.push(name);
    }
  }
  player.write(`${protocols.join(" ")}\n`);
}
assert(await callHttps("node-result"));
process.exit();
