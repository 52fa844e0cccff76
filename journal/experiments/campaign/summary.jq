# Prints a report of lacebench in one line: each limit as measured/limit, with "!" if it fails, and a few figures.
def round3: if type == "number" then (if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 1000 | round) / 1000 end) else . end;
def format_figure(figure): figure // {} | "\(.p50 | round3)/\(.p99 | round3)/\(.max | round3)";
[.verdict,
 (.limits[] | select(.metric != "duplicate_count" or (.holds | not))
  | "\(if .holds then "" else "!" end)\(.metric | sub("_(ms|s|count|cores|mib)$"; "")).\(.statistic)[\(.from_s)-\(.to_s)]=\(.measured | round3)/\(.at_most)"),
 "| visibility \(format_figure(.diagnosis.last_node_ms)) ack \(format_figure(.figures.append_ms)) cores \(format_figure(.figures.node_cpu_cores))",
 (select(.figures.path_direct_ms.p99 > 20) | "direct \(.figures.path_direct_ms.p99 | round3) mesh \(.figures.path_through_mesh_ms.p99 | round3)"),
 (.stages.resources[]? | select(.name == "node: ranges" or .name == "node: ticks") | "\(.name[6:]) \(.values[0] | round3)"),
 "elections \([.elections[]?] | add // 0)",
 ((.invalid, .violations) // [] | select(length > 0) | .[0] | .[0:200])
] | join(" ")
