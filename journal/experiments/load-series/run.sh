#!/bin/bash
# Usage: run.sh BIN_DIRECTORY cold|burst RATE... >> results.jsonl. Needs jq, eight cores and a build of 92605c6.
# The real organization appends its 1/300 of each rate. The carried rate is what the slowest node stores in the last
# 10 s. With "burst", 4 s at 1.8 million blocks/s come first.
bin=$1 start=$2
shift 2
flags=(--duration 12s)
if [ "$start" = burst ]; then
	flags=(--duration 16s --burst-rate 1800000 --burst-duration 4s)
fi
for rate in "$@"; do
	is_complete=true
	report=$("$bin/lacebench" relay --rate "$rate" --append-rate $((rate / 300)) --sample-interval 1s "${flags[@]}") ||
		is_complete=false
	jq -c --argjson rate "$rate" --arg start "$start" --argjson is_complete $is_complete '
		def round_to($scale): . * $scale | round / $scale;
		{rate: $rate, start: $start, is_complete: $is_complete} + if . == null then {} else
		([.samples[] | select(.counters | all)] | .[-1].t_s as $last_time | map(select(.t_s > $last_time - 10.5))) as $samples
		| {
			carried: ([range(3) | $samples[-1].counters[.].committed_blocks - $samples[0].counters[.].committed_blocks]
				| min / ($samples[-1].t_s - $samples[0].t_s) | round),
			final_lag_s: ($samples[-1].lag_s | round_to(100)),
			p50_ms: (.exposure_ms.p50 | round),
			p99_ms: (.exposure_ms.p99 | round),
			cores: ([.nodes[].cpu_cores] | max | round_to(100)),
			memory_mib: ([.nodes[].memory_mib] | max),
			bytes_per_block: (.received_bytes_per_block | round),
			recovery_s: (.recovery_s // 0 | round_to(10))
		} end' <<<"${report:-null}"
done
