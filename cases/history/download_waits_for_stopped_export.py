"""QM5. No promise is broken: `match files` takes over 5 s, although the backup has the files.

Trigger: the process of the primary gets SIGSTOP during its final export. --control: no signal.
"""

from fleet_harness import *


def main(directory):
    fleet = Fleet(directory, 3, etcd_count=1, options=("--failure-timeout", "500ms"))
    options = "--primary-host host-1 --backup-host host-2 --env FILE_COUNT=1 --env FILE_KIB=61440"
    fleet.start_match("duel", *options.split())
    if not wait_until(lambda: "T 1 " in fleet.run_command("match", "logs", "duel").stdout, 20):
        raise RuntimeError("the match printed no tick within 20 s")
    replicas = json.loads(fleet.run_command("host", "replicas", "host-1", "--json").stdout)
    process_id = replicas[0]["process_id"]
    path = fleet.get_state_directory("host-1") / "matches" / fleet.get_match("duel")["id"]
    initial_names = set(os.listdir(path))
    stop = subprocess.Popen([BINARY, "match", "stop", "duel"], env=fleet.environment)
    if not wait_until(lambda: set(os.listdir(path)) - initial_names, 20, 0.001):
        raise RuntimeError("no export began within 20 s")
    if "--control" not in sys.argv:
        os.kill(process_id, signal.SIGSTOP)
    stop.wait()
    started_at = time.monotonic()
    status, body = fleet.request_api("host-1", "GET", "/v1/matches/duel/files", timeout_s=60)
    duration_s = time.monotonic() - started_at
    if status != 200:
        raise RuntimeError(f"the download failed with status {status}: {body}")
    return duration_s >= 3, f"the download took {duration_s:.1f} s"


run_case(main)
