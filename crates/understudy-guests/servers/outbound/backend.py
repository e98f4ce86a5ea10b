"""An HTTPS service and a gRPC service that append every request to a ledger.

Usage: backend.py CERTIFICATE KEY LEDGER. A line of the ledger is the protocol, the request and the
address of the client. The servers in this directory call these services and Redis once for each
line of a player. They never repeat a call, and answer with the protocols that succeeded.
"""

import ssl
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import grpc

certificate_path, key_path, ledger_path = sys.argv[1:]
ledger_lock = threading.Lock()


def record_request(protocol: str, request: bytes, client: object) -> bytes:
    with ledger_lock, open(ledger_path, "a") as ledger:
        print(protocol, request.decode(), client, file=ledger)
    return request


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        request = self.rfile.read(int(self.headers["Content-Length"]))
        response = record_request("https", request, self.client_address[1])
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(response)))
        self.end_headers()
        self.wfile.write(response)


def record_stream(requests: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
    return (record_request("grpc", request, context.peer()) for request in requests)


grpc_server = grpc.server(ThreadPoolExecutor(32))
handlers: dict[str, "grpc.RpcMethodHandler[bytes, bytes]"] = {
    "Record": grpc.stream_stream_rpc_method_handler(record_stream)
}
grpc_server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Ledger", handlers)])
grpc_server.add_insecure_port("127.0.0.2:50051")
grpc_server.start()

tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls_context.load_cert_chain(certificate_path, key_path)
http_server = ThreadingHTTPServer(("127.0.0.2", 8443), RequestHandler)
http_server.socket = tls_context.wrap_socket(
    http_server.socket, server_side=True, do_handshake_on_connect=False
)
print("ready", flush=True)
http_server.serve_forever()
