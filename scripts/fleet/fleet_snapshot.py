"""Restores the members of one etcd cluster from the same snapshot."""

import shutil
import subprocess
import threading
import urllib.request
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

SNAPSHOT_PORT = 7398


class MemberSnapshot:
    """The steps of one member. The member at `source` takes the snapshot and serves it to all."""

    def __init__(self, etcd: str, variables: dict[str, str], data: Path, source: str) -> None:
        self.etcdctl = str(Path(etcd).with_name("etcdctl"))
        self.variables = variables
        self.data = data
        self.source = source

    def run_etcdctl(self, options: dict[str, str], *arguments: str) -> None:
        """Each value of `options` names the variable of etcd that the option is set to."""
        flags = [f"--{option}={self.variables[name]}" for option, name in options.items()]
        command = [self.etcdctl, "snapshot", *arguments, *flags]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr}")

    def save_and_serve(self) -> None:
        directory = self.data / "served"
        directory.mkdir()
        options = {
            "cacert": "ETCD_TRUSTED_CA_FILE",
            "cert": "ETCD_CERT_FILE",
            "key": "ETCD_KEY_FILE",
        }
        endpoint = f"--endpoints=https://{self.source}:2379"
        self.run_etcdctl(options, "save", str(directory / "snapshot"), endpoint)
        handler = partial(SimpleHTTPRequestHandler, directory=str(directory))
        server = ThreadingHTTPServer((self.source, SNAPSHOT_PORT), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def download_snapshot(self) -> bool:
        """Returns whether the source has served the snapshot."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with (
            suppress(OSError, HTTPException),
            opener.open(f"http://{self.source}:{SNAPSHOT_PORT}/snapshot", timeout=10) as response,
        ):
            (self.data / "snapshot").write_bytes(response.read())
            return True
        return False

    def build_data_directory(self) -> None:
        options = {
            "name": "ETCD_NAME",
            "initial-cluster": "ETCD_INITIAL_CLUSTER",
            "initial-advertise-peer-urls": "ETCD_INITIAL_ADVERTISE_PEER_URLS",
        }
        target = f"--data-dir={self.data / 'restored'}"
        self.run_etcdctl(options, "restore", str(self.data / "snapshot"), target)

    def replace_data_directory(self) -> None:
        shutil.rmtree(self.variables["ETCD_DATA_DIR"])
        (self.data / "restored").rename(self.variables["ETCD_DATA_DIR"])
