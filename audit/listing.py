"""Creates a listing of several pages, and checks what the API and `match list` return for it."""

import base64
import http.client
import json
from typing import Any

from harness import Harness
from local_cluster import ETCD_CLIENT_PORTS, Cluster

# Three pages of the arbiter, which has 8,192 records in each.
COPY_NAMES = [f"copy-{index:05}" for index in range(17_000)]
MAX_TRANSACTION_LENGTH = 128


def encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def call_etcd(operation: str, request: dict[str, Any]) -> Any:
    connection = http.client.HTTPConnection("127.0.0.1", ETCD_CLIENT_PORTS[0], timeout=20)
    connection.request("POST", f"/v3/kv/{operation}", json.dumps(request))
    response = connection.getresponse()
    if response.status != 200:
        raise RuntimeError(f"etcd refused {operation}: {response.read()!r}")
    return json.load(response)


def copy_match_record(key_prefix: str, name: str) -> None:
    """Stores the record of match `name` under each of COPY_NAMES."""
    (entry,) = call_etcd("range", {"key": encode_text(key_prefix + name)})["kvs"]
    record = base64.b64decode(entry["value"]).decode()
    for start in range(0, len(COPY_NAMES), MAX_TRANSACTION_LENGTH):
        puts = [
            {
                "key": encode_text(key_prefix + copy_name),
                "value": encode_text(record.replace(name, copy_name)),
            }
            for copy_name in COPY_NAMES[start : start + MAX_TRANSACTION_LENGTH]
        ]
        call_etcd("txn", {"success": [{"request_put": put} for put in puts]})


def delete_record_copies(key_prefix: str) -> None:
    start, end = key_prefix + COPY_NAMES[0], f"{key_prefix}{COPY_NAMES[-1]}\0"
    call_etcd("deleterange", {"key": encode_text(start), "range_end": encode_text(end)})


def read_page_stream(cluster: Cluster, query: str) -> tuple[list[str], str | None] | None:
    """Returns the names and the last `next_start_after` of one stream, or None for status 503."""
    connection = cluster.connect_api(cluster.hosts[-1])
    token = (cluster.state_directory / "authority/operator.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Accept": "application/x-ndjson"}
    connection.request("GET", f"/v1/matches{query}", headers=headers)
    response = connection.getresponse()
    if response.status == 503:
        return None
    pages = [json.loads(line) for line in response]
    names = [match["name"] for page in pages for match in page["matches"]]
    return names, pages[-1]["next_start_after"]


def expect_all_names(harness: Harness, source: str, names: list[str]) -> None:
    expected_names = sorted([*COPY_NAMES, *harness.record.outcomes])
    detail = f"{source} returned {len(names)} names, expected {len(expected_names)} in order"
    harness.expect_true("list.complete", names == expected_names, detail)


def check_list_command(harness: Harness) -> bool:
    """Requires all matches from `match list`, or an error and no output. Returns whether it succeeded."""
    result = harness.cluster.try_command("match", "list", "--json")
    if result.returncode == 0:
        expect_all_names(harness, "`match list`", [m["name"] for m in json.loads(result.stdout)])
    else:
        is_reported = result.returncode == 1 and result.stderr and not result.stdout
        harness.expect_true("list.error", is_reported, str(result)[:400])
    return result.returncode == 0
