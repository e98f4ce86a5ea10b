"""A UDP player that provokes the end of its session, and then asks each primary for the reason."""

import time

from protocol_player import JOIN, LEAVE, Address, ProtocolPlayer, Reader
from record import Interval

PROVOKED_REASONS = ("left", "too slow", "timeout", "invalid frame")


class ClosingPlayer(ProtocolPlayer):
    def __init__(self, token: str, host_names: dict[Address, str]) -> None:
        super().__init__(token, host_names, False, 20)
        self.received_reason: str | None = None
        self.is_querying = False
        self.has_sent_invalid_frame = False

    def provoke_close(self, reason: str) -> None:
        self.session.exemptions.append(Interval(time.time()))
        self.is_sending, self.is_reading = reason == "too slow", reason != "too slow"
        self.session.expected_close_reason = reason

    def has_close_packet(self, minimum_epoch: int) -> bool:
        packets = self.session.control_packets
        return any(packet.close_reason and packet.epoch >= minimum_epoch for packet in packets)

    def handle_close(self, reason: str) -> None:
        self.received_reason = reason

    def handle_challenge(self, reader: Reader, source: Address, epoch: int) -> None:
        if self.is_querying:
            self.primary = None  # Completes the handshake of a repeated join.
        super().handle_challenge(reader, source, epoch)

    def run_timers(self, now: float) -> None:
        reason = self.session.expected_close_reason
        if self.is_querying:
            if self.is_timer_due("query", 0.3, now):
                self.send_locate()
                for address in self.route.hosts[:2]:
                    self.send_packet(JOIN, b"\0", address)
                    self.send_join(address)
            return
        if reason == "timeout" or self.received_reason is not None:
            return
        if reason == "invalid frame" and not self.has_sent_invalid_frame:
            self.input_stream += b"\xff\xfe"  # A length above 65,507.
            self.has_sent_invalid_frame = True
        super().run_timers(now)
        is_leaving = reason == "left" and self.consumed_offset == len(self.input_stream)
        if is_leaving and self.primary is not None and self.is_timer_due("leave", 0.1, now):
            self.send_data(self.primary, LEAVE)
