export type { DisconnectReason } from "./connection.js";
export type { WebSocketConstructor } from "./relays.js";
export { MatchSession, type SessionHandlers, type SessionOptions } from "./session.js";
export { MAX_MESSAGE_BYTES } from "./streams.js";
export type { Port } from "./token.js";
export { createWebSocketClass, type WebSocketOptions } from "./websocket.js";
