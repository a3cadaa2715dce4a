#!/usr/bin/env bash
# Runs the workloads of docs/performance.md and prints one line of figures for each.
#
# Usage: scripts/measure.sh WORKLOAD[:CONCURRENCY]...
# Run it in a checkout, after `go build -o bin/ ./cmd/...`. It requires jq.
# The full reports are written to bin/WORKLOAD.report.json.
# CURVE (ed25519) is the curve of the closed-loop workloads with faulty members.
# DURATION (15) and PEAK_DURATION (300) are the lengths in seconds of closed-loop and peak workloads.
set -euo pipefail

output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
report_path=$output_directory/report.json

run_bench() {
	bin/keyforge-testbed bench --report "$report_path" --duration "${DURATION:-15}s" "$@"
}

# run_peak runs scenarios/peak.json with 70% secp256k1, modified by the jq filter $1.
run_peak() {
	jq ".phases[0].duration_s = ${PEAK_DURATION:-300} | .expect = {keys_not_issued: {max: 0}}
		| .curves = {ed25519: 0.3, secp256k1: 0.7} | $1" scenarios/peak.json >"$output_directory/scenario.json"
	bin/keyforge-testbed run "$output_directory/scenario.json" --report "$report_path"
}

run_workload() {
	local name=$1 concurrency=$2
	case $name in
	ed25519) run_bench --concurrency "${concurrency:-256}" ;;
	secp256k1) run_bench --concurrency "${concurrency:-128}" --curve secp256k1 ;;
	silent | flood | late | withhold-answer | worst-delay | worst-cost)
		run_bench --concurrency "${concurrency:-40}" --faulty-per-committee 10 --fault-mode "$name" \
			--curve "${CURVE:-ed25519}"
		;;
	reads) run_bench --concurrency "${concurrency:-256}" --reads-per-second 20000 ;;
	pool-3000) run_bench --concurrency "${concurrency:-256}" --operators 3000 --warmup 60s ;;
	reshare) run_bench --concurrency "${concurrency:-64}" --reshare --warmup 12s ;;
	peak-honest) run_peak . ;;
	peak-silent | peak-late | peak-withhold-answer | peak-worst-cost)
		run_peak ".adversaries = [{behavior: \"${name#peak-}\", per_committee: 10}]"
		;;
	peak-flood) run_peak '.adversaries = [{behavior: "accusation-flood", per_committee: 10}]' ;;
	peak-round-trip) run_peak '.cluster.round_trip_ms = 80' ;;
	*) bin/keyforge-testbed run "scenarios/$name.json" --report "$report_path" ;;
	esac
}

# read_cpu_ticks prints the machine's steal and total CPU time as a JSON object.
read_cpu_ticks() {
	awk '$1 == "cpu" { printf "{\"steal\": %.0f, \"total\": %.0f}", $9, $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 }' /proc/stat
}

# print_summary prints latencies as p50/p99/max, CPU as total/referee/coordinator/operator and sessions
# as unanimous/disputed/aborted/peak_concurrent.
print_summary() {
	local workload=$1 start_ticks=$2
	jq -r --arg workload "$workload" --argjson before "$start_ticks" --argjson after "$(read_cpu_ticks)" '
		def round_value: if . < 100 then (. * 10 | round) / 10 else round end;
		def join_values: [.[] | round_value] | join("/");
		[
			$workload,
			"keys/h=\(.keys_per_hour | round)",
			"ms=\(.latency_ms | join_values)",
			"cpu=\(.cpu_ms_per_key | join_values)",
			"bytes=\(.ledger_bytes_per_key | round)",
			"sessions=\(.sessions | join_values)",
			"steal=\(100 * ($after.steal - $before.steal) / ($after.total - $before.total) | round)%",
			(select(.honest_exclusion_fraction > 0) | "excluded=\((.honest_exclusion_fraction * 1e5 | round) / 1e3)%"),
			(select($workload | startswith("reads")) | "reads=\(.reads) failed=\(.reads_failed) read_ms=\(.read_latency_ms | join_values)"),
			(select(.ejected_cheaters > 0) | "ejection_ms=\(.ejection_latency_ms | join_values)"),
			(select(.keys_not_issued > 0) | "not_issued=\(.keys_not_issued)"),
			((.violations // [])[:3][] | "VIOLATION: \(.[:120])")
		] | join(" ")' "$report_path"
}

exit_status=0
for workload in "$@"; do
	IFS=: read -r name concurrency <<<"$workload"
	rm -f "$report_path"
	start_ticks=$(read_cpu_ticks)
	run_workload "$name" "$concurrency" >"$output_directory/log" 2>&1 || exit_status=1
	if [[ -s $report_path ]]; then
		print_summary "$workload" "$start_ticks"
		cp "$report_path" "bin/$workload.report.json"
	else
		echo "$workload failed: $(tail -n 2 "$output_directory/log")"
	fi
done
exit "$exit_status"
