"""TT1. Promise: CLI21, `match stop` ends a frozen match as aborted with its files kept.

Trigger: the host of the backup crashes while the program is in a long step, and the operator stops the match.
--control: no host crashes.
"""

from harness import *

SOURCE = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7777)};
    FILE *file = fopen("save.txt", "w");
    fputs("saved", file);
    fclose(file);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&address, sizeof address);
    sleep(3);
    for (;;);
}
"""


def main():
    with Fleet() as fleet:
        program_path, output_directory = fleet.directory / "loop", fleet.directory / "output"
        subprocess.run(
            ["gcc", "-w", "-static", "-xc", "-", "-o", program_path],
            input=SOURCE,
            text=True,
            check=True,
        )
        fleet.start_fleet(3, "--failure-timeout", "500ms")
        fleet.run_command(
            "match",
            "start",
            "--name",
            "duel",
            "--udp",
            7777,
            "--spare",
            "pages",
            "--hang-timeout",
            "20s",
            "--",
            program_path,
        )
        backup_host = fleet.get_match("duel")["backup"]
        time.sleep(4)
        if not IS_CONTROL:
            fleet.kill_host(backup_host)
        fleet.run_command("match", "stop", "duel", "--timeout", "5s")
        print(fleet.get_match("duel")["exit_status"])
        if not IS_CONTROL:
            fleet.start_agents([backup_host])
        deadline = time.monotonic() + 25
        while (
            result := fleet.run_command(
                "match", "files", "duel", "--output-dir", output_directory, check=False
            )
        ).returncode and time.monotonic() < deadline:
            time.sleep(2)
        print(
            result.stderr.strip(),
            [
                str(path.relative_to(fleet.fleet_directory))
                for path in fleet.fleet_directory.rglob("files*.tar")
            ],
        )
        has_file = (output_directory / "home/match/save.txt").exists()
        return has_file, f"match files exited with {result.returncode}; save.txt exists: {has_file}"


run_case(main)
