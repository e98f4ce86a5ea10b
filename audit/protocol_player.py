"""A recording client written from docs/protocol.md alone.

It omits the congestion window and resends from the received offset after a timeout.
"""

import base64
import os
import socket
import struct
import time
from itertools import chain
from typing import NamedTuple

from players import Player
from primitives import TAG_LENGTH, Cipher, compute_keyed_hash
from record import GAME_PORT, INPUT_FORMAT, ControlPacket, Members, Packet

Address = tuple[str, int]
CLIENT_DATA, JOIN, LOCATE = 0x10, 0x11, 0x12
AGENT_DATA, CHALLENGE, CLOSE, LOCATE_REPLY = 0x18, 0x19, 0x1A, 0x1B
PING, LEAVE = 1, 2
ARBITER_UNREACHABLE = 3
AGENT_HEADER_LENGTH = 20
INPUT_FRAME_LENGTH = 2 + INPUT_FORMAT.size
SEGMENT_LENGTH = 1000
SEND_WINDOW = 262_144
IP_PKTINFO = 8
CLOSE_REASONS = [
    "left",
    "end of file",
    "ended",
    "lost",
    "too slow",
    "timeout",
    "invalid frame",
    "unknown",
    "expired",
    "session limit",
    "match full",
    "no such port",
]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


class Route(NamedTuple):
    epoch: int
    hosts: list[Address]  # The primary and one or two followers.


class Reader:
    def __init__(self, data: bytes) -> None:
        self.remainder = data

    def read_bytes(self, length: int) -> bytes:
        if length > len(self.remainder):
            raise ValueError(f"expected {length} bytes, found {len(self.remainder)}")
        data, self.remainder = self.remainder[:length], self.remainder[length:]
        return data

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "big")

    def read_varint(self) -> int:
        byte = self.read_integer(1)
        return byte if byte < 128 else byte & 127 | self.read_varint() << 7

    def read_route(self) -> Route:
        route = Route(self.read_varint(), [])
        for _ in range(3):
            if self.read_integer(1) == 4:
                route.hosts.append((socket.inet_ntoa(self.read_bytes(4)), self.read_integer(2)))
        return route


class Token:
    def __init__(self, text: str) -> None:
        reader = Reader(base64.urlsafe_b64decode(text.removeprefix("ust1.") + "=="))
        self.match_id = reader.read_varint().to_bytes(8, "big")
        self.name = reader.read_bytes(reader.read_varint())
        for _ in range(2 * reader.read_varint()):
            reader.read_varint()
        self.agents: list[Address] = []
        for _ in range(reader.read_varint()):
            if reader.read_varint() != 0:
                raise ValueError("the token has an IPv6 agent, expected IPv4")
            self.agents.append((socket.inet_ntoa(reader.read_bytes(4)), reader.read_varint()))
        self.claims = struct.pack(">QQI", *(reader.read_varint() for _ in range(3)))
        self.secret = reader.read_bytes(32)


class ProtocolPlayer(Player):
    def __init__(
        self, token: str, host_names: dict[Address, str], is_tcp: bool, input_rate: int
    ) -> None:
        self.token = Token(token)
        kind = "direct-tcp" if is_tcp else "direct-udp"
        super().__init__(self.token.name.decode(), kind, socket.SOCK_DGRAM, input_rate)
        self.socket.setblocking(False)
        self.host_names, self.is_tcp, self.port = host_names, is_tcp, GAME_PORT
        self.salt = os.urandom(16)
        session_hash = compute_keyed_hash(self.token.secret, b"session" + self.salt)
        self.cipher, self.session_id = Cipher(session_hash[:16]), session_hash[16:24]
        self.address_cookie, self.join_cookie = bytes(8), bytes(16)
        self.route = Route(0, [])
        self.primary: Address | None = None
        self.epoch = self.packet_number = self.highest_number = self.announcement_version = 0
        self.input_stream, self.update_stream = bytearray(), bytearray()
        self.sent_offset = self.received_offset = self.consumed_offset = self.parsed_offset = 0
        self.segments: dict[int, bytes] = {}
        self.data_time = self.progress_time = time.time()
        self.is_acknowledgement_due = False
        self.timer_times: dict[str, float] = {}
        self.attempt_count = 0
        self.source_ip = "127.0.0.1"
        self.is_reading = True
        # The index in session.packets, the offset and the bytes of ranges beyond update_stream.
        self.unverified_ranges: list[tuple[int, int, bytes]] = []
        # Only on a network that duplicates datagrams is an identical one not a reused nonce.
        self.is_duplication_expected = False
        self.received_datagrams: set[bytes] = set()

    def send_datagram(self, datagram: bytes, address: Address) -> None:
        source = struct.pack("i4s4x", 0, socket.inet_aton(self.source_ip))
        self.socket.sendmsg([datagram], [(socket.IPPROTO_IP, IP_PKTINFO, source)], 0, address)

    def send_packet(self, packet_type: int, body: bytes, address: Address) -> None:
        self.packet_number += 1
        counters = self.epoch.to_bytes(5, "big") + self.packet_number.to_bytes(6, "big")
        header = bytes([packet_type]) + self.token.match_id + self.session_id + counters
        if packet_type == JOIN:
            header += self.token.claims + self.salt
            body = body.ljust(256 - len(header) - TAG_LENGTH, b"\0")
        self.send_datagram(self.cipher.seal_packet(b"\1" + counters, header, body), address)

    def send_join(self, address: Address) -> None:
        port = struct.pack(">BH", 2 if self.is_tcp else 1, self.port)
        self.send_packet(JOIN, port + self.join_cookie, address)

    def compute_locate_tag(self, fields: bytes) -> bytes:
        return compute_keyed_hash(self.token.secret, b"locate" + fields)[:TAG_LENGTH]

    def send_locate(self) -> Address:
        self.attempt_count += 1
        address = self.token.agents[self.attempt_count % len(self.token.agents)]
        fields = bytes([LOCATE]) + self.token.match_id + self.session_id + self.token.claims
        fields += bytes([len(self.token.name)]) + self.token.name
        fields = fields.ljust(320 - TAG_LENGTH, b"\0")
        self.send_datagram(fields + self.compute_locate_tag(fields), address)
        return address

    def send_data(self, address: Address, flags: int = 0, stream_range: bytes = b"") -> None:
        end = len(self.update_stream)
        ranges: list[list[int]] = []
        for offset, segment in sorted(self.segments.items()):
            if offset > end or not ranges:
                ranges.append([offset - end, 0])
                end = offset
            growth = max(0, offset + len(segment) - end)
            ranges[-1][1] += growth
            end += growth
        silence = max(0, int((time.time() - self.data_time) * 1000))
        unread_length = 0 if self.is_reading else len(self.update_stream) - self.parsed_offset
        fields = [self.announcement_version, silence, len(self.update_stream), unread_length]
        fields += [self.highest_number, len(ranges[:32]), *chain(*ranges[:32]), flags]
        body = self.address_cookie + b"".join(map(encode_varint, fields)) + stream_range
        self.send_packet(CLIENT_DATA, body, address)

    def send_input(self, payload: bytes) -> None:
        self.input_stream += struct.pack(">H", len(payload)) + payload

    def is_timer_due(self, name: str, interval: float, now: float) -> bool:
        if now - self.timer_times.get(name, 0) < interval:
            return False
        self.timer_times[name] = now
        return True

    def flush_inputs(self, primary: Address, now: float) -> None:
        limit = min(len(self.input_stream), self.consumed_offset + SEND_WINDOW)
        flags = 0
        if self.received_offset >= self.sent_offset:
            self.progress_time = now
        elif now - self.progress_time > 0.15:
            self.sent_offset, self.progress_time, flags = self.received_offset, now, PING
        limit = min(limit, self.received_offset + 32 * SEGMENT_LENGTH)
        while self.sent_offset < limit:
            segment = self.input_stream[self.sent_offset : self.sent_offset + SEGMENT_LENGTH]
            self.send_data(primary, flags, encode_varint(self.sent_offset) + segment)
            self.sent_offset += len(segment)
            self.is_acknowledgement_due = False
        if self.is_acknowledgement_due and self.is_timer_due("acknowledge", 0.03, now):
            self.send_data(primary)
            self.is_acknowledgement_due = False

    def run_timers(self, now: float) -> None:
        super().run_timers(now)
        if self.primary is None:
            if self.is_timer_due("join", 0.2, now):
                agent = self.send_locate()
                for address in self.route.hosts or [agent]:
                    self.send_join(address)
            return
        self.flush_inputs(self.primary, now)
        silence = now - self.data_time
        if self.is_timer_due("probe", 2, now):
            for address in self.route.hosts[1:]:
                self.send_data(address)
        if silence > 0.1 and self.is_timer_due("ping", 0.1 if silence < 1.1 else 0.2, now):
            for address in {self.primary, *self.route.hosts}:
                self.send_data(address, PING)
        if silence > 1 and self.is_timer_due("query", 1, now):
            for address in self.route.hosts[:2]:
                self.send_packet(JOIN, b"\0", address)
        if silence > 1.5 and self.is_timer_due("locate", 0.5, now):
            self.send_locate()
            self.send_locate()

    def store_route(self, route: Route) -> None:
        if route.hosts != self.route.hosts:
            self.timer_times.pop("probe", None)
        self.route = route

    def record_route(self, route: Route) -> None:
        hosts = tuple(self.host_names[address] for address in route.hosts)
        self.session.routes.append(Members(route.epoch, time.time(), hosts))

    def receive_messages(self) -> None:
        while self.session.close_reason is None:
            try:
                packet, source, receive_time = self.receive_datagram()
            except BlockingIOError:
                return
            if len(packet) > 1400:
                raise ValueError(f"a packet has {len(packet)} bytes, expected at most 1400")
            if self.is_duplication_expected and packet in self.received_datagrams:
                continue
            self.received_datagrams.add(packet)
            if packet[0] == LOCATE_REPLY:
                self.handle_locate_reply(packet)
            else:
                self.handle_session_packet(packet, source, receive_time)

    def handle_locate_reply(self, packet: bytes) -> None:
        if packet[-TAG_LENGTH:] != self.compute_locate_tag(packet[:-TAG_LENGTH]):
            raise ValueError("a locate reply is not authentic")
        reader = Reader(packet[9:-TAG_LENGTH])
        result = reader.read_integer(1)
        if result == ARBITER_UNREACHABLE:
            return
        if result != 0:
            self.session.close_reason = {1: "ended", 2: "lost"}[result]
        elif (route := reader.read_route()).epoch > self.route.epoch and route.epoch >= self.epoch:
            self.record_route(route)
            self.store_route(route)

    def handle_session_packet(self, packet: bytes, source: Address, now: float) -> None:
        header, sealed = packet[:AGENT_HEADER_LENGTH], packet[AGENT_HEADER_LENGTH:]
        reader = Reader(self.cipher.open_packet(b"\0" + header[9:], header, sealed))
        epoch, number = int.from_bytes(header[9:14], "big"), int.from_bytes(header[14:], "big")
        is_stale = epoch < max(self.epoch, self.route.epoch)
        if packet[0] == AGENT_DATA:
            self.handle_data(reader, source, now, epoch, number, is_stale)
            return
        control = ControlPacket(now, epoch, number, self.host_names[source])
        if packet[0] == CLOSE:
            count = reader.read_varint() // INPUT_FRAME_LENGTH
            reason = CLOSE_REASONS[reader.read_integer(1)]
            control = control._replace(close_reason=reason, acknowledged_count=count)
            if not is_stale:
                self.handle_close(reason)
        elif packet[0] != CHALLENGE:
            raise ValueError(f"an agent sent the undefined packet type {packet[0]:#x}")
        elif not is_stale:
            self.handle_challenge(reader, source, epoch)
        self.session.control_packets.append(control)

    def handle_close(self, reason: str) -> None:
        self.session.close_reason = reason

    def handle_challenge(self, reader: Reader, source: Address, epoch: int) -> None:
        self.address_cookie = reader.read_bytes(8)
        if reader.remainder and self.primary is None:
            self.join_cookie, self.epoch = reader.read_bytes(16), epoch
            self.send_join(source)
        elif self.primary is None:  # An earlier primary has logged the join.
            self.epoch = epoch
            self.send_data(source)
        else:
            for address in {source, self.primary, *self.route.hosts[:2]}:
                self.send_data(address)

    def handle_data(
        self, reader: Reader, source: Address, now: float, epoch: int, number: int, is_stale: bool
    ) -> None:
        version = reader.read_varint()
        route = reader.read_route() if version and reader.read_integer(1) else None
        received_offset = reader.read_varint()
        consumed_offset = received_offset - reader.read_varint()
        reader.read_varint()
        for _ in range(2 * reader.read_integer(1)):
            reader.read_varint()
        reader.read_integer(1)
        offset = reader.read_varint() if reader.remainder else 0
        segment = reader.remainder
        overlap = self.update_stream[offset : offset + len(segment)]
        host, count = self.host_names[source], consumed_offset // INPUT_FRAME_LENGTH
        is_conflicting = not segment.startswith(overlap)
        packet = Packet(now, epoch, number, host, count, len(segment), is_conflicting)
        if len(overlap) < len(segment):
            self.unverified_ranges.append((len(self.session.packets), offset, segment))
        self.session.packets.append(packet)
        if route is not None:
            self.record_route(route)
        if is_stale:
            return
        if epoch > self.epoch or self.primary is None:
            self.epoch, self.primary = epoch, source
            self.announcement_version = self.highest_number = 0
            self.sent_offset = self.received_offset = received_offset
        self.data_time = now
        self.is_acknowledgement_due = True
        if number > self.highest_number:
            self.highest_number, self.consumed_offset = number, consumed_offset
            if received_offset > self.received_offset:
                self.received_offset, self.progress_time = received_offset, now
                self.sent_offset = max(self.sent_offset, received_offset)
            self.announcement_version = version or self.announcement_version
            if route is not None:
                self.store_route(route)
        if len(segment) > len(self.segments.get(offset, b"")):
            self.segments[offset] = segment
            self.deliver_frames(now)

    def verify_ranges(self) -> None:
        """Compares ranges that arrived early, stale ones included, with the assembled stream."""
        stream, packets = self.update_stream, self.session.packets
        for index, offset, segment in self.unverified_ranges:
            if not segment.startswith(stream[offset : offset + len(segment)]):
                packets[index] = packets[index]._replace(is_conflicting=True)
        self.unverified_ranges = [
            (index, offset, segment)
            for index, offset, segment in self.unverified_ranges
            if offset + len(segment) > len(stream)
        ]

    def deliver_frames(self, now: float) -> None:
        stream = self.update_stream
        for offset in sorted(self.segments):
            if offset <= len(stream):
                stream += self.segments.pop(offset)[len(stream) - offset :]
        self.verify_ranges()
        while self.is_reading and (start := self.parsed_offset + 2) <= len(stream):
            length = int.from_bytes(stream[start - 2 : start], "big")
            if start + length > len(stream):  # Also true for 0xffff, the end of a TCP stream.
                break
            record_frame = self.record_stream if self.is_tcp else self.record_update
            record_frame(bytes(stream[start : start + length]), now, self.epoch)
            self.parsed_offset = start + length
