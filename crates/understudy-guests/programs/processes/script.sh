#!/bin/sh
# What start scripts do, in any POSIX shell.
set -eu
PATH=/usr/bin:/bin

cd "$(dirname "$(readlink -f ./start)")"
echo "nested: $(basename "/outer/$(echo inner | tr '[:lower:]' '[:upper:]')")"
printf '%s\n' 3 1 2 | sort | sed 's/^/line /' | tee log | while read -r line; do echo "$line of $(seq 3 | wc -l)"; done
grep -c line log
(cd /tmp && exit 3) || echo "subshell: $?"
yes | head -n 2
cat <<END
here document: $(printf '%s' "$((6 * 7))")
END

printf '#!/bin/sh\necho "script: $*"\nexit 4\n' >inner
chmod +x inner
./inner one two || echo "status: $?"
./missing 2>/dev/null || echo "missing: $?"

mkfifo ready
trap 'echo trapped; kill "$job"' USR1
sleep 100 &
job=$!
(read -r _ <ready && kill -USR1 $$) &
echo >ready
while kill -0 "$job" 2>/dev/null; do wait "$job" 2>/dev/null || :; done
wait
timeout 0.05 sleep 100 || echo "timeout: $?"
trap 'echo finished' EXIT
exit 5
