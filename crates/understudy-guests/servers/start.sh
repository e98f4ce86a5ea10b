#!/bin/bash
# Runs the server in its arguments as a container's entry point does: behind a log, a reader of its output and a watchdog.
set -euo pipefail

log=$(mktemp)
"$@" > >(tee "$log" | while read -r line; do echo "$(date +%T) $line"; done) &
server=$!
while kill -0 "$server" 2>/dev/null; do sleep 0.2; done &
trap 'kill "$server"' TERM
wait "$server" || :
wait
echo "the server has logged $(wc -l <"$log") lines"
