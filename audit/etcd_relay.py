"""A relay between the agents and etcd, which delays single gRPC requests and passes all others."""

import json
import re
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

HTTP2_PREFACE_BYTES, FRAME_HEADER_BYTES, DATA_FRAME_TYPE = 24, 9, 0


class RecordWrite(NamedTuple):
    name: str
    epoch: int
    primary: str


def list_record_writes(request: bytes) -> list[RecordWrite]:
    """Returns the match records in `request`. Each is an array of a descriptor, an epoch and members."""
    text, writes = request.decode("latin-1"), []
    for found in re.finditer(r'matches/(match-\d+).{2,4}?(\{"version")', text, re.DOTALL):
        with suppress(ValueError):  # The record continues in the next frame.
            _, epoch, primary, *_ = json.JSONDecoder().raw_decode(text, found.start(2))[0]["value"]
            writes.append(RecordWrite(found[1], epoch, primary[1][1]))
    return writes


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_responses(member: socket.socket, agent: socket.socket) -> None:
    with suppress(OSError):
        while data := member.recv(1 << 16):
            agent.sendall(data)
        agent.shutdown(socket.SHUT_RDWR)


class EtcdRelay:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.is_selected: Callable[[bytes], bool] | None = None
        # The delayed frames of each connection and HTTP/2 stream. An agent retries a few times a second.
        self.held_frames: dict[tuple[socket.socket, bytes], bytes] = {}

    def add_member(self, port: int) -> str:
        """Returns a URL that leads to the etcd member at `port`."""
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(self.accept_agents, listener, port)
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def accept_agents(self, listener: socket.socket, port: int) -> None:
        while True:
            agent, member = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for connection in (agent, member):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(self.forward_requests, agent, member)
            start_thread(forward_responses, member, agent)

    def forward_requests(self, agent: socket.socket, member: socket.socket) -> None:
        """Leaves `member` open, so that a delayed request can arrive after the death of its agent."""
        with suppress(OSError), agent.makefile("rb") as reader:
            member.sendall(reader.read(HTTP2_PREFACE_BYTES))
            while len(header := reader.read(FRAME_HEADER_BYTES)) == FRAME_HEADER_BYTES:
                payload, stream = reader.read(int.from_bytes(header[:3])), (member, header[5:])
                with self.lock:
                    if stream in self.held_frames:
                        self.held_frames[stream] += header + payload
                    elif (
                        header[3] == DATA_FRAME_TYPE
                        and self.is_selected is not None
                        and self.is_selected(payload)
                    ):
                        self.held_frames[stream] = header + payload
                    else:
                        member.sendall(header + payload)

    def hold_requests(self, is_selected: Callable[[bytes], bool]) -> None:
        """Delays each request whose body satisfies `is_selected`, until `release_requests`."""
        self.is_selected = is_selected

    def hold_writes(self, is_selected: Callable[[RecordWrite], bool]) -> None:
        self.hold_requests(lambda request: any(map(is_selected, list_record_writes(request))))

    def list_held_writes(self) -> list[RecordWrite]:
        with self.lock:
            return [w for frames in self.held_frames.values() for w in list_record_writes(frames)]

    def hold_only_writes_of(self, primary: str) -> None:
        """Keeps delaying the records that name `primary`, and forwards all others."""
        self.hold_writes(lambda write: write.primary == primary)
        self.release_selected_requests(
            lambda request: all(write.primary != primary for write in list_record_writes(request))
        )

    def release_writes_of(self, primary: str) -> None:
        self.release_selected_requests(
            lambda request: any(write.primary == primary for write in list_record_writes(request))
        )

    def release_selected_requests(self, is_selected: Callable[[bytes], bool]) -> None:
        """Forwards the delayed requests that satisfy `is_selected`, and keeps the others."""
        with self.lock:
            for stream in [key for key, frames in self.held_frames.items() if is_selected(frames)]:
                with suppress(OSError):
                    stream[0].sendall(self.held_frames.pop(stream))

    def release_requests(self) -> None:
        with self.lock:
            self.is_selected = None
        self.release_selected_requests(lambda _: True)
