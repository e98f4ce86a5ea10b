"""A backend on loopback that records the requests of game_backend.h, and sends random bytes."""

import os
import selectors
import socket
import threading
import time
from contextlib import suppress
from dataclasses import dataclass

from record import (
    CHANNEL_STREAM,
    REQUEST_FORMAT,
    BackendConnection,
    Input,
    Record,
    Request,
    mix_hash,
)

BACKEND_PORT = 9000
# Bytes that no request has caused also reach a match whose output is held.
SEND_INTERVAL_SECONDS = 0.02


@dataclass
class OpenConnection:
    history: BackendConnection
    partial_request: bytes = b""


class Backend(threading.Thread):
    def __init__(self, record: Record) -> None:
        super().__init__(daemon=True)
        self.record = record
        self.is_stopping = False
        self.listener = socket.create_server(("127.0.0.1", BACKEND_PORT), backlog=1024)
        self.udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.udp_socket.bind(("127.0.0.1", BACKEND_PORT))
        self.connections: dict[socket.socket, OpenConnection] = {}
        self.selector = selectors.DefaultSelector()
        self.selector.register(self.listener, selectors.EVENT_READ, self.accept_connection)
        self.selector.register(self.udp_socket, selectors.EVENT_READ, self.receive_datagram)

    def accept_connection(self, listener: socket.socket) -> None:
        connection = listener.accept()[0]
        connection.setblocking(False)
        self.connections[connection] = OpenConnection(BackendConnection())
        self.record.backend_connections.append(self.connections[connection].history)
        self.selector.register(connection, selectors.EVENT_READ, self.receive_stream)

    def receive_datagram(self, udp_socket: socket.socket) -> None:
        fields = REQUEST_FORMAT.unpack(udp_socket.recv(4096))
        self.record.backend_datagrams.append(Request(time.time(), *fields))

    def receive_stream(self, connection: socket.socket) -> None:
        state, segment = self.connections[connection], b""
        with suppress(ConnectionError):
            segment = connection.recv(1 << 16)
        if not segment:
            state.history.is_closed = True
            self.selector.unregister(connection)
            del self.connections[connection]
            connection.close()
            return
        stream = state.partial_request + segment
        length = len(stream) - len(stream) % REQUEST_FORMAT.size
        state.partial_request = stream[length:]
        for fields in REQUEST_FORMAT.iter_unpack(stream[:length]):
            state.history.requests.append(Request(time.time(), *fields))

    def send_random_bytes(self) -> None:
        for connection, state in self.connections.items():
            requests, sent_bytes = state.history.requests, state.history.sent_bytes
            if requests and requests[0].channel == CHANNEL_STREAM:
                payload, send_time = os.urandom(3), time.time()
                with suppress(BlockingIOError, ConnectionError):
                    for byte in payload[: connection.send(payload)]:
                        digest = mix_hash(sent_bytes[-1].digest if sent_bytes else 0, byte)
                        sent_bytes.append(Input(send_time, digest))

    def run(self) -> None:
        next_send_time = time.time()
        while not self.is_stopping:
            for key, _ in self.selector.select(SEND_INTERVAL_SECONDS):
                key.data(key.fileobj)
            if time.time() >= next_send_time:
                next_send_time = time.time() + SEND_INTERVAL_SECONDS
                self.send_random_bytes()
