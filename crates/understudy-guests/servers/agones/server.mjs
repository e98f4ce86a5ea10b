// A game server with the Agones SDK. Argument: a TCP port.
// A player sends one command a line, as a JSON array, and gets one line of JSON for each.

import console from "node:console";
import { once } from "node:events";
import { createServer } from "node:net";
import process from "node:process";
import { createInterface } from "node:readline";
import { clearInterval, setInterval } from "node:timers";

import AgonesSDK from "@google-cloud/agones-sdk";

// The declarations of the package describe an ES module, but it is CommonJS.
/** @type {AgonesSDK.default} */
const sdk = new (Object(AgonesSDK))();
/** @type {string[]} */
const watchedStates = [];
const game = { map: "", score: 0, watchedStates };

/** A broken health or watch stream ends the process. @param {unknown} error */
function raiseError(error) {
  throw error;
}

await sdk.connect();
const healthTimer = setInterval(() => sdk.health(raiseError), 500);
sdk.watchGameServer(({ status, objectMeta }) => {
  if (watchedStates.at(-1) !== status.state) {
    watchedStates.push(status.state);
    console.log("state", status.state);
  }
  game.map = new Map(objectMeta.annotationsMap).get("map") ?? "";
}, raiseError);

/** @type {Record<string, () => unknown>} */
const commands = {
  score: () => ({ ...game, score: ++game.score }),
  describe: () => game,
  stopPings: () => clearInterval(healthTimer),
  ignoreSigterm: () => void process.on("SIGTERM", () => console.log("SIGTERM")),
  finish: async () => {
    await sdk.setAnnotation("score", String(game.score));
    await sdk.shutdown();
    process.exit();
  },
};

/** Runs one of `commands`, or a method of the stable or the beta SDK. @param {string} line */
async function runCommand(line) {
  const [name, ...parameters] = JSON.parse(line);
  const receiver = [commands, sdk, Reflect.get(sdk, "beta")].find((object) => name in object);
  try {
    return (await receiver[name](...parameters)) ?? null;
  } catch (error) {
    return { error: String(error) };
  }
}

const server = createServer((player) => {
  player.on("error", () => player.destroy());
  createInterface(player)
    .on("error", () => player.destroy())
    .on("line", async (line) => player.write(`${JSON.stringify(await runCommand(line))}\n`));
});
await once(server.listen(Number(process.argv[2])), "listening");
await sdk.ready();
