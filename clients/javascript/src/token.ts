/** Connect tokens. */

import { type Address, formatAddress, Reader, Writer } from "./wire.js";

const TOKEN_PREFIX = "ust1.";

/** A port of a match. */
export interface Port {
  transport: "udp" | "tcp";
  number: number;
}

export interface ConnectToken {
  /** As it is in a packet. */
  matchId: Uint8Array;
  matchName: Uint8Array;
  ports: Port[];
  agents: Address[];
  /** As they are in a packet. */
  claims: Uint8Array;
  secret: Uint8Array;
}

/** @throws TypeError if `text` is not a token. */
export function parseToken(text: string): ConnectToken {
  text = text.trim();
  if (!text.startsWith(TOKEN_PREFIX)) {
    throw new TypeError(`a connect token must start with "${TOKEN_PREFIX}"`);
  }
  try {
    const base64 = text.slice(TOKEN_PREFIX.length).replaceAll("-", "+").replaceAll("_", "/");
    return readToken(new Reader(Uint8Array.from(atob(base64), (it) => it.charCodeAt(0))));
  } catch (cause) {
    throw new TypeError("the connect token is truncated or corrupt", { cause });
  }
}

function readToken(reader: Reader): ConnectToken {
  const readList = <T>(readItem: () => T): T[] => {
    const items = [];
    for (let count = reader.readVarint(); count > 0; count--) items.push(readItem());
    return items;
  };
  const matchId = new Writer().writeInteger(reader.readBigVarint(), 8).getBytes();
  const matchName = reader.readBytes(reader.readVarint());
  const ports = readList<Port>(() => ({
    transport: reader.readVarint() === 0 ? "udp" : "tcp",
    number: reader.readVarint(),
  }));
  const agents = readList(() =>
    formatAddress(reader.readBytes(reader.readVarint() === 0 ? 4 : 16), reader.readVarint()),
  );
  const claims = new Writer();
  for (const length of [8, 8, 4]) claims.writeInteger(reader.readBigVarint(), length);
  return { matchId, matchName, ports, agents, claims: claims.getBytes(), secret: reader.readBytes(32) };
}
