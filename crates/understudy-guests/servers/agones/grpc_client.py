"""Calls the SDK server through the C core of gRPC, which the C++ SDK uses too."""

import os
import queue
import sys
import time
from collections.abc import Iterator

import grpc

# It exceeds a frame of HTTP/2, and two exceed the default window.
LONG_VALUE_BYTES = 40_000

channel = grpc.insecure_channel(f"localhost:{os.environ['AGONES_SDK_GRPC_PORT']}")


def copy_message(message: bytes) -> bytes:
    return message


def encode_strings(*values: bytes) -> bytes:
    """Encodes a protobuf message whose fields 1, 2 and so on are `values`."""
    message = bytearray()
    for number, value in enumerate(values, 1):
        message.append(number << 3 | 2)
        length = len(value)
        while length >= 0x80:
            message.append(length & 0x7F | 0x80)
            length >>= 7
        message += bytes([length]) + value
    return bytes(message)


def call_method(name: str, message: bytes = b"") -> bytes:
    metadata = (("padding", "x" * 3000), ("request", str(time.monotonic())))
    method = channel.unary_unary(f"/agones.dev.sdk.{name}", copy_message, copy_message)
    return method(message, metadata=metadata)


def expect_error(code: grpc.StatusCode, text: str, name: str, message: bytes) -> None:
    try:
        call_method(name, message)
    except grpc.RpcError as error:
        assert (error.code(), text in str(error.details())) == (code, True), error
    else:
        sys.exit(f"{name} has succeeded")


def wait_for_text(watch: Iterator[bytes], text: bytes) -> None:
    assert any(text in message for message in watch)


pings: queue.Queue[bytes | None] = queue.Queue()
send_pings = channel.stream_unary("/agones.dev.sdk.SDK/Health", copy_message, copy_message)
open_watch = channel.unary_stream("/agones.dev.sdk.SDK/WatchGameServer", copy_message, copy_message)
health = send_pings.future(iter(pings.get, None))
watch, unread_watch = open_watch(b""), open_watch(b"")
wait_for_text(watch, b"Scheduled")
call_method("SDK/Ready")
wait_for_text(watch, b"Ready")

for letter in b"abcdefghijklmnopqrst":
    value = bytes([letter]) * LONG_VALUE_BYTES
    call_method("SDK/SetAnnotation", encode_strings(b"long", value))
    wait_for_text(watch, value)
    assert value in call_method("SDK/GetGameServer")
    pings.put(b"")
    time.sleep(1.5)
wait_for_text(unread_watch, value)
unread_watch.cancel()

Code = grpc.StatusCode
expect_error(Code.RESOURCE_EXHAUSTED, "65536", "SDK/SetAnnotation", encode_strings(b"a", value))
expect_error(Code.RESOURCE_EXHAUSTED, "131072", "SDK/SetLabel", encode_strings(b"a", value * 20))
expect_error(Code.INVALID_ARGUMENT, "é %", "SDK/SetLabel", encode_strings("é %".encode()))
expect_error(Code.INVALID_ARGUMENT, "malformed", "SDK/Reserve", b"\xff")
expect_error(Code.UNKNOWN, "not found", "beta.SDK/GetList", encode_strings(b"absent"))
expect_error(Code.UNIMPLEMENTED, "beta", "alpha.SDK/GetPlayerCount", b"")

pings.put(None)
assert health.result() == b""
call_method("SDK/Shutdown")
wait_for_text(watch, b"Shutdown")
channel.close()
