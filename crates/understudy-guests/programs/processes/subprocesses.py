"""Python starts children with subprocess, asyncio and multiprocessing."""

import asyncio
import multiprocessing
import subprocess
import sys

print(subprocess.check_output(["/bin/cat"], input="piped", text=True))
try:
    subprocess.run(["/bin/sleep", "100"], check=True, timeout=0.05)
except subprocess.TimeoutExpired as error:
    print("timeout of", error.cmd)

# Both interpreters have the same fixed address.
command = [sys.executable, "-uc", "import sys\nfor line in sys.stdin: print(int(line) ** 2)"]
with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as child:
    assert child.stdin and child.stdout
    for number in range(3):
        child.stdin.write(b"%d\n" % number)
        print(child.stdout.readline())


async def run_shell() -> int:
    return await (await asyncio.create_subprocess_shell("exit 3")).wait()


print(asyncio.run(run_shell()))
with multiprocessing.Pool(2) as pool:
    print(pool.map(abs, range(-3, 3)))
