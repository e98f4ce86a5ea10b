/** The program of the browser test: a WebSocket server that ticks 30 times a second, and a UDP echo server. */

import { createSocket } from "node:dgram";

import { WebSocketServer } from "ws";

const port = Number(process.argv[2]);
const echoSocket = createSocket("udp4", (payload, source) => echoSocket.send(payload, source.port, source.address));
echoSocket.bind(port);

new WebSocketServer({ port, host: "0.0.0.0" }).on("connection", (socket, request) => {
  let tick = 0;
  socket.send(`path ${request.url}`);
  socket.ping();
  socket.on("pong", () => socket.send("pong"));
  const timer = setInterval(() => socket.send(`tick ${tick++}`), 33);
  socket.on("message", (data, isBinary) => socket.send(data, { binary: isBinary }));
  socket.on("close", () => clearInterval(timer));
  socket.on("error", () => clearInterval(timer));
});
