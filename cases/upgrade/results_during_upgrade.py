"""Results stay downloadable through every agent during a rolling upgrade from the previous release.

Needs UNDERSTUDY_BINARY, and a build of that release in UNDERSTUDY_OLD_BINARY. Matches run, end
and are lost on old hosts. Each host is then upgraded in turn, after a drain, a SIGKILL or the loss of its disk.
"""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

NEW, OLD = (
    os.path.abspath(os.environ[name]) for name in ("UNDERSTUDY_BINARY", "UNDERSTUDY_OLD_BINARY")
)
SERVER_SOURCE = pathlib.Path(__file__).parents[2] / "crates/understudy/tests/commands/counter.c"
HOSTS = [f"host-{number}" for number in range(1, 7)]


def run_command(binary, *arguments, host=None, check=True):
    config = f"{host}.toml" if host else "cluster/admin.toml"
    environment = os.environ | {"UNDERSTUDY_CONFIG": config}
    result = subprocess.run([binary, *arguments], env=environment, capture_output=True, check=False)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} through {host}: {result.stderr.decode()}")
    return result


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"no success within {timeout_s} s")
        time.sleep(0.1)


def read_config_line(path, key):
    return next(line for line in open(path) if line.startswith(key))


def write_host_configs():
    """Writes one configuration for each host, whose only endpoint is that host."""
    lines = pathlib.Path("cluster/admin.toml").read_text()
    start = lines.index("endpoints")
    for host in HOSTS:
        address = read_config_line(f"cluster/hosts/{host}/agent.toml", "api_address").split("=")[1]
        text = f"{lines[:start]}endpoints = [{address.strip()}{lines[lines.index(']', start) :]}"
        pathlib.Path(f"{host}.toml").write_text(text)


def download_stream(binary, command, name, *options, host):
    """Release fea19856 records no length for a lost match, so its download fails after the last byte."""
    result = run_command(binary, "match", command, name, *options, host=host, check=False)
    if result.returncode and not (name == "lost" and b"may be incomplete" in result.stderr):
        raise RuntimeError(f"{command} of {name} through {host}: {result.stderr.decode()}")
    return result


def read_results(binary, name, host):
    shutil.rmtree("files", ignore_errors=True)
    output = download_stream(binary, "logs", name, host=host).stdout
    if download_stream(binary, "recording", name, "--output", "recording", host=host).returncode:
        os.replace("recording.partial", "recording")
    arguments = ("match", "files", name, "--output-dir", "files")
    run_command(binary, *arguments, host=host, check=name != "lost")
    paths = filter(pathlib.Path.is_file, pathlib.Path("files").rglob("*"))
    files = {path: (path.read_bytes(), path.stat().st_mtime_ns) for path in paths}
    return output, pathlib.Path("recording").read_bytes(), files


def start_match(name, primary, backup):
    options = f"--name {name} --udp 7000 --record --primary-host {primary} --backup-host {backup}"
    sizes = "--env PADDING_BYTES=2500000 --env SAVED_BYTES=3000000"
    run_command(OLD, "match", "start", *options.split(), *sizes.split(), "./counter", "handling")


def get_pid(host):
    return int(pathlib.Path(f"cluster/hosts/{host}/pid").read_text().split()[0])


def has_exited(pid):
    path = pathlib.Path(f"/proc/{pid}/stat")
    return not path.exists() or ") Z " in path.read_text()


def kill_processes(name, *hosts):
    for host in hosts:
        table = run_command(OLD, "host", "replicas", host, "--json").stdout
        for replica in json.loads(table):
            if replica["name"] == name and replica["process_id"]:
                os.kill(replica["process_id"], signal.SIGKILL)


def upgrade_host(host, method):
    pid = get_pid(host)
    if method == "kill":
        os.killpg(pid, signal.SIGKILL)
    else:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: has_exited(pid), 120)
    if method == "replace":
        shutil.rmtree(f"cluster/hosts/{host}/state")
    with open(f"{host}.log", "w") as log:
        command = [NEW, "agent", "--config", f"cluster/hosts/{host}/agent.toml"]
        subprocess.Popen(command, stderr=log)
    wait_until(lambda: "agent is ready" in pathlib.Path(f"{host}.log").read_text())


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["cc", "-O1", "-o", "counter", SERVER_SOURCE], check=True)
    options = "--state-dir cluster --hosts 6 --shard-count 1 --failure-timeout 3s"
    run_command(OLD, "cluster", "up", *options.split())
    write_host_configs()
    members = [("early", 1, 2), ("middle", 3, 4), ("lost", 2, 3), ("late", 5, 6)]
    for name, primary, backup in members:
        start_match(name, f"host-{primary}", f"host-{backup}")
    time.sleep(1)
    for name in ("early", "middle"):
        run_command(OLD, "match", "stop", name)
    wait_until(lambda: kill_processes("lost", *HOSTS) or is_over("lost"))
    expected = {name: read_results(OLD, name, None) for name in ("early", "middle", "lost")}
    methods = ["drain", "replace", "kill", "replace", "replace", "replace"]
    for index, (host, method) in enumerate(zip(HOSTS, methods, strict=True)):
        if host == "host-5":
            run_command(NEW, "match", "stop", "late", host="host-1")
            expected["late"] = read_results(OLD, "late", "host-6")
        upgrade_host(host, method)
        for agent_index, agent in enumerate(HOSTS):
            binary = NEW if agent_index <= index else OLD
            for name, results in expected.items():
                if read_results(binary, name, agent) != results:
                    raise RuntimeError(f"{name} differs through {agent} after {host}")
            if "late" not in expected:
                output, recording, files = read_results(binary, "late", agent)
                if len(output) < 2_500_000 or not recording or not files:
                    raise RuntimeError(f"the running match is incomplete through {agent}")
        print(f"{host} ({method}): all results are equal through all agents", flush=True)


def is_over(name):
    return b'"ended_at": "' in run_command(OLD, "match", "show", name, "--json").stdout


if __name__ == "__main__":
    if os.getpid() != 1:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*namespaces, sys.executable, os.path.abspath(__file__)])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        main()
