#!/bin/bash
# Usage: run.sh BIN_DIRECTORY DATA_DIRECTORY [FLAG...]. BIN_DIRECTORY holds lace and feature-timing, which is built from
# *.go here. With flags, such as -history 1000000, only the features are timed.
bin=$1 data=$(mktemp -d -p "$2")
"$bin/lace" devnet --organizations 3 --notaries 1 --directory "$data/net" >"$data/log" 2>&1 &
devnet=$!
trap 'kill $devnet; wait; rm -rf "$data"' EXIT
until [ -e "$data/net/devnet.json" ]; do kill -0 $devnet && sleep 0.2 || exit 1; done
mapfile -t profiles < <(grep -oP '"profile": *"\K[^"]+' "$data/net/devnet.json")
pids=$(grep -oP '"pid": *\K[0-9]+' "$data/net/devnet.json" | head -3)
print_peak_memory() { echo "peak MiB: $(for pid in $pids; do awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status"; done | xargs)"; }

"$bin/feature-timing" -mode features "${@:3}" "${profiles[@]}"
(($# > 2)) && print_peak_memory && exit
head -c 384000000 /dev/urandom | base64 -w 1024 | sed 's/.*/{"payload":"&"}/' >"$data/import.jsonl"
sync "$data/import.jsonl"
"$bin/feature-timing" -mode visibility -duration 15s "${profiles[@]}" &
observer=$!
TIMEFORMAT='import: %R s'
time "$bin/lace" import --profile "${profiles[0]}" "$data/import.jsonl" 2>&1 | tail -n 1
wait $observer
print_peak_memory
"$bin/feature-timing" -mode overload -duration 5s "${profiles[@]}"
print_peak_memory
