#!/bin/bash
# Init programs, process substitution, job control, and the tools that read /proc.
set -euo pipefail
export PATH=/usr/bin:/bin

for init in 'tini -s --' dumb-init; do
    mkfifo ready
    $init bash -c 'trap "echo terminated; kill \$!; exit 3" TERM; sleep 100 & echo >ready; wait' &
    read -r <ready
    kill $!
    wait $! || echo "$init: $?"
    rm ready
done

diff <(seq 3) <(seq 2) || :
coproc upper { stdbuf -oL tr '[:lower:]' '[:upper:]'; }
echo watched >&"${upper[1]}"
read -r line <&"${upper[0]}"
echo "$line"
pgrep --parent $$ --count
kill $!
wait $! || echo "coprocess: $?"

cp /usr/bin/sleep napper
./napper 100 &
until [[ $(ps -o state=,comm= -p $!) == 'S napper' ]]; do sleep 0.01; done
ps -o args= -p $!
[[ $(pgrep --parent $$ --exact napper) == "$!" && $(readlink /proc/$!/exe) == "$PWD/napper" ]]
echo 'through /proc' >/proc/$$/fd/1
kill $!
wait $! || echo "napper: $?"
seq 3 | xargs -n 1 -P 3 echo | sort
flock lock flock --nonblock lock true || echo "locked: $?"
