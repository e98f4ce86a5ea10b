#!/usr/bin/env python3
"""`replay --content-dir STATE_DIRECTORY/content`, which the error of `replay` recommends, does not find a small declared file.

Promise: CLI30. --content-dir finds a file that differs at its recorded path by its hash.
Trigger: no fault. A file of up to 4 MiB in a --read directory is changed after a recorded match, as by the next release of the game.
Cause: the cache holds such files only inside packs, and ReplayFiles::import_file (understudy-supervisor/src/runner/replay/files.rs)
looks for a file that is named by the hash of the member.
--control: the file has 5 MiB, so it is not packed.
"""

import os
import shutil

from harness import IS_CONTROL, run_case

HOOKS = r"""
static void handle_start(char **arguments) { printf("%d\n", fgetc(fopen(arguments[0], "r"))); }
"""


def run_scenario(cluster):
    server_path, data_directory, recording_path = (
        cluster.compile_server(HOOKS),
        cluster.directory / "data",
        cluster.directory / "recording",
    )
    data_directory.mkdir()
    (data_directory / "map.cfg").write_bytes(os.urandom(5 << 20 if IS_CONTROL else 1000))
    cluster.start_hosts(3)
    cluster.start_match(
        "duel",
        [server_path, data_directory / "map.cfg"],
        "--record",
        "--read",
        data_directory,
        "--primary-host",
        "host-1",
    )
    cluster.run_command("match", "stop", "duel")
    cluster.run_command("match", "recording", "duel", "--output", recording_path)
    shutil.copytree(
        cluster.get_host_directory("host-1") / "state/content", cluster.directory / "content"
    )
    (data_directory / "map.cfg").write_text("next release")
    advice = cluster.run_command("replay", "--quiet", recording_path, check=False).stderr
    result = cluster.run_command(
        "replay",
        "--quiet",
        "--content-dir",
        cluster.directory / "content",
        recording_path,
        check=False,
    )
    print(result.stderr.strip())
    is_recommended = "STATE_DIRECTORY/content" in advice
    return (
        is_recommended and result.returncode,
        f"replay with the recommended --content-dir exited with {result.returncode}",
    )


run_case(run_scenario)
