"""The tick server in Python, with asyncio. Its noise depends on the hash seed and on addresses."""

import asyncio
import itertools
import random
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

MODULUS = 1_000_000_007
TICK_SECONDS = 1 / 30


@dataclass
class Player:
    send_update: Callable[[bytes], None]
    input_count: int = 0
    input_digest: int = 0


players: dict[object, Player] = {}


def apply_input(source: object, line: bytes, send_update: Callable[[bytes], None]) -> None:
    player = players.setdefault(source, Player(send_update))
    player.input_digest = (player.input_digest * 31 + int(line)) % MODULUS
    player.input_count += 1


class DatagramReceiver(asyncio.DatagramProtocol):
    transport: asyncio.DatagramTransport

    def datagram_received(self, line: bytes, address: tuple[str, int]) -> None:
        apply_input(address, line, lambda update: self.transport.sendto(update, address))


async def receive_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        async for line in reader:
            apply_input(writer, line, writer.write)
    finally:
        players.pop(writer, None)
        writer.close()


def create_noise() -> int:
    return hash((random.random(), str(time.time()), id(object()))) % MODULUS


async def serve_players(port: int) -> None:
    loop = asyncio.get_running_loop()
    receiver = DatagramReceiver()
    receiver.transport, _ = await loop.create_datagram_endpoint(
        lambda: receiver, local_addr=("127.0.0.1", port)
    )
    await asyncio.start_server(receive_stream, "localhost", port)
    print("ready", flush=True)

    start_time, state = loop.time(), 0
    for tick in itertools.count(1):
        await asyncio.sleep(start_time + tick * TICK_SECONDS - loop.time())
        noise = await asyncio.to_thread(create_noise)
        state = (state * 31 + noise) % MODULUS
        for player in players.values():
            update = f"{tick} {noise} {state} {player.input_count} {player.input_digest}\n"
            player.send_update(update.encode())


asyncio.run(serve_players(int(sys.argv[1])))
