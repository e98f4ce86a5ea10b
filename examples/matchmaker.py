#!/usr/bin/env python3
"""A matchmaker: it pairs the players named on standard input, and reports when their match is over.

Usage: matchmaker.py CONFIG POOL

CONFIG is an admin.toml, best one with a matchmaker token. Each output line is a JSON object.
"""

import http.client
import itertools
import json
import ssl
import sys
import threading
import time
import tomllib
import urllib.request
import uuid
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

PLAYER_COUNT = 2
RETRY_DELAY_SECONDS = 0.1


class Cluster:
    """A client that repeats a request on the next agent until one gives a definite answer."""

    def __init__(self, config_path: str) -> None:
        self.config = tomllib.loads(Path(config_path).read_text())
        context = ssl.create_default_context(cadata=self.config["ca_certificate"])
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def send_request(self, path: str, body: Any = None, key: str = "", timeout: float = 3) -> Any:
        """Returns the response, or the error object with its `code`."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.config['token']}", "Idempotency-Key": key}
        for endpoint in itertools.cycle(self.config["endpoints"]):
            request = urllib.request.Request(f"https://{endpoint}/v1/{path}", data, headers)
            try:
                with self.opener.open(request, timeout=timeout) as response:
                    return json.load(response)
            except HTTPError as error:
                if error.code < 500:
                    return json.load(error)
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(RETRY_DELAY_SECONDS)


class Matchmaker:
    """The matches that this process has allocated, with their players."""

    def __init__(self, cluster: Cluster, pool: str) -> None:
        self.cluster, self.pool = cluster, pool
        self.players_by_match: dict[str, list[str]] = {}
        # It keeps the end of a match from being handled before its allocation.
        self.lock = threading.Lock()

    def try_allocation(self, players: list[str], key: str) -> bool:
        """Allocates a match for `players`. Returns False if the pool is empty."""
        body = {
            "annotations": {"players": ",".join(players)},
            "tokens": {"count": len(players)},
            "request_id": uuid.uuid4().hex,
        }
        with self.lock:
            result = self.cluster.send_request(f"pools/{self.pool}/allocations", body, key)
            if result.get("code") == "pool_empty":
                return False
            if "code" in result:
                sys.exit(result["message"])
            self.players_by_match[result["name"]] = players
            tokens = dict(zip(players, result["tokens"]))
            print(json.dumps({"match": result["name"], "tokens": tokens}), flush=True)
        return True

    def finish_match(self, name: str, outcome: str) -> None:
        with self.lock:
            if players := self.players_by_match.pop(name, None):
                print(json.dumps({"match": name, outcome: players}), flush=True)

    def follow_events(self, cursor: str) -> None:
        while True:
            page = self.cluster.send_request(f"events?wait=true&after={cursor}", timeout=15)
            if page.get("code") == "cursor_expired":
                # The new cursor is taken first, so that no end falls between the two.
                page = self.cluster.send_request("events?after=now")
                for name in list(self.players_by_match):
                    match = self.cluster.send_request(f"matches/{name}")
                    if match.get("code") == "not_found" or match["ended_at"]:
                        self.finish_match(name, match.get("state", "ended"))
            for event in page["events"]:
                # The hosts of a match whose loss is not final can return.
                if event["type"] == "ended" or (event["type"] == "lost" and event["is_final"]):
                    self.finish_match(event["match"], event["type"])
            cursor = page["cursor"]


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    matchmaker = Matchmaker(Cluster(sys.argv[1]), sys.argv[2])
    page = matchmaker.cluster.send_request("events?after=now")
    if "code" in page:
        sys.exit(page["message"])
    threading.Thread(target=matchmaker.follow_events, args=[page["cursor"]], daemon=True).start()
    names = (line.strip() for line in sys.stdin)
    while len(players := list(itertools.islice(names, PLAYER_COUNT))) == PLAYER_COUNT:
        key = uuid.uuid4().hex
        while not matchmaker.try_allocation(players, key):
            time.sleep(RETRY_DELAY_SECONDS)


if __name__ == "__main__":
    main()
