"""Calls backend.py and Redis with requests, grpcio and redis-py. Arguments: PORT CERTIFICATE."""

import queue
import socket
import sys
from collections.abc import Callable, Iterator

import grpc
import redis
import requests

port, certificate_path = int(sys.argv[1]), sys.argv[2]
session = requests.Session()
database = redis.Redis("localhost")
channel = grpc.insecure_channel("backend.test:50051")
streams: list[tuple[queue.SimpleQueue[bytes], Iterator[bytes]]] = []


def call_https(request: bytes) -> bool:
    response = session.post("https://backend.test:8443/", request, verify=certificate_path)
    return response.content == request


def call_grpc(request: bytes) -> bool:
    if not streams:
        pending: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        method: grpc.StreamStreamMultiCallable[bytes, bytes]
        method = channel.stream_stream("/Ledger/Record")
        streams.append((pending, method(iter(pending.get, None), wait_for_ready=True)))
    pending, responses = stream = streams.pop()
    pending.put(request)
    is_echoed = next(responses) == request
    streams.append(stream)
    return is_echoed


def call_redis(request: bytes) -> bool:
    return database.rpush("ledger", request) > 0


def try_call(call: Callable[[bytes], bool], request: bytes) -> bool:
    try:
        return call(request)
    except (requests.RequestException, grpc.RpcError, redis.RedisError) as error:
        print(request, error, flush=True)
        return False


assert call_https(b"python-start")
with socket.create_server(("0.0.0.0", port)).accept()[0] as player:
    for line in player.makefile("rb"):
        calls = {"https": call_https, "grpc": call_grpc, "redis": call_redis}
        protocols = [name for name, call in calls.items() if try_call(call, line.strip())]
        player.sendall(f"{' '.join(protocols)}\n".encode())
assert call_https(b"python-result")
