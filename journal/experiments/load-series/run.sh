#!/bin/bash
# Usage: run.sh BIN_DIRECTORY RATE... >> results.jsonl. The real organization appends its 1/300 of each rate.
bin=$1
shift
for rate in "$@"; do
	report=$("$bin/lacebench" relay --rate "$rate" --append-rate $((rate / 300)) --duration 12s) && is_complete=true || is_complete=false
	echo "{\"rate\": $rate, \"is_complete\": $is_complete, \"report\": ${report:-null}}"
done
