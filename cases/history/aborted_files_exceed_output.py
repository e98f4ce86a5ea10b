"""The files of a stopped match contain steps that its output lacks, if a backup without a process has recorded the end.

Promise: docs/cli.md, "Results": the files and the output of a match that was aborted while it was frozen "are those of the member that recorded
the end, after the last step that it ran". CHANGELOG.md: "The files of an aborted match agree with its output".
Trigger: default settings. The host of the primary is cut off, the process of the backup dies, and the match is stopped. Then the host returns.
--control: the process of the backup lives.
Cause: choose_final_replica (understudy-core/src/replica/lifecycle.rs) gives None for such a backup, so the archive of the primary counts, with
the steps of up to 250 ms that were never committed. The recorded length of the output is that of the backup.
"""

from fleet_harness import *


def main(directory):
    fleet = Fleet(directory, 2)
    fleet.start_match("duel")
    match = fleet.get_match("duel")
    [replica] = fleet.request_api(match["backup"], "GET", f"/v1/hosts/{match['backup']}/replicas")[
        1
    ]
    time.sleep(1)
    links = fleet.list_links(match["primary"])
    fleet.change_links(links, 1)
    time.sleep(1)
    if "--control" not in sys.argv:
        os.kill(replica["process_id"], signal.SIGKILL)
    stopped = json.loads(
        fleet.run_command("match", "stop", "duel", "--timeout", "5s", "--json").stdout
    )
    assert "aborted" in stopped["exit_status"], stopped
    fleet.change_links(links, -1)
    time.sleep(6)
    output_tick_count = len(
        re.findall("^T ", fleet.run_command("match", "logs", "duel").stdout, re.M)
    )
    result = fleet.run_command(
        "match", "files", "duel", "--output-dir", directory / "files", check=False
    )
    if result.returncode:
        return False, f"the download is refused: {result.stderr.strip()}"
    file_tick_count = len((directory / "files/home/match/ticks.txt").read_text().splitlines())
    return (
        file_tick_count != output_tick_count,
        f"the output has {output_tick_count} ticks, and the files have {file_tick_count}",
    )


run_case(main)
