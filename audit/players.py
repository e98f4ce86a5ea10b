"""Recording players that use `understudy proxy`, and the thread that runs all players."""

import gc
import queue
import random
import selectors
import socket
import struct
import threading
import time

from record import GAME_PORT, INPUT_FORMAT, UPDATE_FORMAT, Input, Session, Update, mix_hash

SO_TIMESTAMPNS = 35


class Player:
    """Sends numbered inputs at a fixed rate, and records them with every update."""

    def __init__(self, match: str, kind: str, socket_type: int, input_rate: int) -> None:
        self.session = Session(match, kind, random.getrandbits(64), time.time())
        self.socket = socket.socket(socket.AF_INET, socket_type)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.input_interval = 1 / input_rate
        self.next_input_time = time.time()
        self.is_sending = True
        self.is_exit_requested = False
        self.partial_update = b""

    def send_input(self, payload: bytes) -> None:
        raise NotImplementedError

    def receive_messages(self) -> None:
        raise NotImplementedError

    def run_timers(self, now: float) -> None:
        inputs = self.session.inputs
        self.next_input_time = max(self.next_input_time, now - 0.05)
        payloads = []
        while self.is_sending and self.next_input_time <= now:
            self.next_input_time += self.input_interval
            sequence, value = len(inputs) + 1, random.getrandbits(64)
            digest = mix_hash(mix_hash(inputs[-1].digest if inputs else 0, sequence), value)
            inputs.append(Input(time.time(), digest))
            is_exit = self.is_exit_requested
            payloads.append(INPUT_FORMAT.pack(self.session.player_id, sequence, value, is_exit))
        for payload in payloads:
            self.send_input(payload)

    def receive_datagram(self) -> tuple[bytes, tuple[str, int], float]:
        """Returns a datagram, its source and the kernel's receive timestamp."""
        datagram, ancillary, _, source = self.socket.recvmsg(8192, 64)
        seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
        return datagram, source, seconds + nanoseconds / 1e9

    def record_update(self, message: bytes, now: float, epoch: int) -> None:
        padding_length, *fields = UPDATE_FORMAT.unpack_from(message)
        update = Update(now, epoch, True, *fields)
        padding = message[UPDATE_FORMAT.size :]
        is_intact = padding_length == len(padding) == padding.count(update.chain >> 56)
        self.session.updates.append(update._replace(is_intact=is_intact))

    def record_stream(self, segment: bytes, now: float, epoch: int) -> None:
        self.partial_update += segment
        while len(self.partial_update) >= UPDATE_FORMAT.size:
            length = UPDATE_FORMAT.size + int.from_bytes(self.partial_update[:8], "little")
            if len(self.partial_update) < length:
                break
            self.record_update(self.partial_update[:length], now, epoch)
            self.partial_update = self.partial_update[length:]


class ProxyPlayer(Player):
    def __init__(self, match: str, proxy_ip: str, is_tcp: bool, input_rate: int) -> None:
        socket_type = socket.SOCK_STREAM if is_tcp else socket.SOCK_DGRAM
        super().__init__(match, "proxy-tcp" if is_tcp else "proxy-udp", socket_type, input_rate)
        self.is_tcp = is_tcp
        self.unsent = b""
        if is_tcp:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.connect((proxy_ip, GAME_PORT))
        self.socket.setblocking(False)

    def run_timers(self, now: float) -> None:
        super().run_timers(now)
        if self.unsent:
            self.send_input(b"")

    def send_input(self, payload: bytes) -> None:
        self.unsent += payload
        try:
            self.unsent = self.unsent[self.socket.send(self.unsent) :]
        except (BlockingIOError, BrokenPipeError):
            pass  # run_timers retries, or receive_messages reports the closed connection.
        except ConnectionError:
            self.receive_messages()
            self.session.close_reason = "reset"

    def receive_messages(self) -> None:
        try:
            while not self.is_tcp:
                message, _, receive_time = self.receive_datagram()
                self.record_update(message, receive_time, 0)
            while message := self.socket.recv(65536):
                self.record_stream(message, time.time(), 0)
            self.session.close_reason = "end of file"
        except BlockingIOError:
            pass
        except ConnectionError:
            self.session.close_reason = "reset"


class Recorder(threading.Thread):
    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.new_players: queue.SimpleQueue[Player] = queue.SimpleQueue()
        self.is_stopping = False
        self.longest_stall = 0.0

    def run(self) -> None:
        gc.disable()  # A full collection of a large record stalls all players.
        selector = selectors.DefaultSelector()
        players: list[Player] = []
        timer_time = time.time()
        while not self.is_stopping:
            for key, _ in selector.select(0.005):
                if key.data.session.close_reason is None:
                    key.data.receive_messages()
            now = time.time()
            if now - timer_time < 0.005:
                continue
            self.longest_stall = max(self.longest_stall, now - timer_time)
            timer_time = now
            while not self.new_players.empty():
                players.append(self.new_players.get())
                selector.register(players[-1].socket, selectors.EVENT_READ, players[-1])
            for player in list(players):
                if player.session.close_reason is None and not player.session.has_left:
                    player.run_timers(now)
                else:
                    players.remove(player)
                    selector.unregister(player.socket)
                    player.socket.close()
