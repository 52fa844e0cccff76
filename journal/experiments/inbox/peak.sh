#!/bin/bash
# Usage: peak.sh BIN_DIRECTORY MODE DATA_DIRECTORY, in a checkout with peak.patch. BIN_DIRECTORY has its lace and lacebench.
# Prints each node's cores from a CPU profile: in total, in the inbox, and in the index of references and tags.
output=$(mktemp -d -p "$3")
trap 'rm -rf "$output"' EXIT
INBOX=$2 "$1/lacebench" run workloads/inbox-peak.json --data-directory "$output" --output-directory "$output/results" \
  --profile 0 --profile-from 8s --profile-duration 16s | grep -E 'passed|failed|invalid|entries'
for profile in $(find "$output/results" -name '*cpu*' | sort); do
  for focus in . 'api/matching\.|WatchInbox' 'refindex\.'; do
    go tool pprof -top -unit=ms -nodefraction=0 -focus="$focus" "$profile" |
      awk '/^Showing nodes/ {printf "%.4f ", $5 / 16000}'
  done
  echo
done
cp "$profile" "$3/last.pprof"
