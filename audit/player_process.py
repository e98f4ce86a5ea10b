"""Runs players in child processes, for loads that one recorder thread cannot carry."""

import multiprocessing
import os
from multiprocessing.connection import Connection
from typing import NamedTuple

from local_cluster import wait_until
from players import Player, ProxyPlayer, Recorder
from protocol_player import Address, ProtocolPlayer
from record import KIND_FINAL, Session


class PlayerGroup(NamedTuple):
    """Four players of one match, two of them through the proxy."""

    match: str
    proxy_ip: str
    token: str
    host_names: dict[Address, str]
    has_tcp: bool
    input_rate: int

    def create_players(self) -> list[Player]:
        players: list[Player] = []
        for is_tcp in (False, self.has_tcp):
            players.append(ProxyPlayer(self.match, self.proxy_ip, is_tcp, self.input_rate))
            players.append(ProtocolPlayer(self.token, self.host_names, is_tcp, self.input_rate))
        return players


class RecorderResult(NamedTuple):
    sessions: list[Session]
    longest_stall: float
    is_complete: bool


def wait_for_inputs(sessions: list[Session]) -> None:
    wait_until(
        lambda: all(s.updates and s.updates[-1].applied_count >= len(s.inputs) for s in sessions), 5
    )


def wait_for_closes(live_sessions: list[Session], all_sessions: list[Session]) -> None:
    wait_until(
        lambda: all(s.updates and s.updates[-1].kind == KIND_FINAL for s in live_sessions), 3
    )
    closing = [s for s in all_sessions if s.kind != "proxy-udp" and not s.has_left]
    wait_until(lambda: all(session.close_reason for session in closing), 8)


def run_players(groups: list[PlayerGroup], connection: Connection) -> None:
    """Each message on `connection` starts the next phase; see the methods of PlayerProcess."""
    os.setsid()  # Linux divides CPU time among sessions, and one share is too little for all.
    players = [player for group in groups for player in group.create_players()]
    sessions = [player.session for player in players]
    recorder = Recorder()
    for player in players:
        recorder.new_players.put(player)
    recorder.start()
    connection.recv()
    for player in players:
        player.is_sending = False
    wait_for_inputs(sessions)
    connection.send(None)
    connection.recv()
    wait_for_closes(sessions, sessions)
    is_complete = recorder.is_alive()
    recorder.is_stopping = True
    recorder.join()
    connection.send(RecorderResult(sessions, recorder.longest_stall, is_complete))


class PlayerProcess:
    def __init__(self, groups: list[PlayerGroup]) -> None:
        context = multiprocessing.get_context("spawn")
        self.connection, child_connection = context.Pipe()
        context.Process(target=run_players, args=(groups, child_connection), daemon=True).start()
        child_connection.close()

    def finish_inputs(self) -> None:
        self.connection.send(None)
        self.connection.recv()

    def collect_result(self) -> RecorderResult:
        self.connection.send(None)
        result: RecorderResult = self.connection.recv()
        return result
