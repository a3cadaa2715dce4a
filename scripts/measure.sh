#!/usr/bin/env bash
# Runs the workloads of docs/performance.md and prints one line of figures for each.
#
# Usage: scripts/measure.sh WORKLOAD[:CONCURRENCY]...
# Run it in a checkout, after `go build -o bin/ ./cmd/...`. It requires jq.
# The full reports are written to bin/WORKLOAD.report.json.
# To measure an earlier release with the same workloads, run this file from that release's checkout.
#
# Workloads, where BEHAVIOR is a value of `keyforge-testbed bench --fault-mode`:
#   ed25519, secp256k1, mixed   closed loop, everyone honest; mixed is 70% secp256k1
#   BEHAVIOR                    closed loop, 10 faulty members in every committee
#   COUNT-BEHAVIOR              closed loop, COUNT faulty operators of 300, as in 9-silent
#   peak-honest, peak-BEHAVIOR  4,000 keys an hour, with 10 faulty members in every committee
#   sign, ecdsa                 closed loop of Schnorr or ECDSA signatures
#   ecdsa-idle[-BEHAVIOR]       2 ECDSA signatures a second, with 10 faulty operators of 31 or none
#   ecdsa-first-BEHAVIOR        one ECDSA signature at a time, with 10 other faulty members for each key
#   reshare-absent              closed loop of Ed25519 reshares, with 10 silent members in both committees
#   reads, pool-3000, reshare, peak-round-trip, or the name of a file in scenarios/
# CURVE (mixed) is the curve of the closed-loop workloads with faulty members.
# DURATION (12) and PEAK_DURATION (300) are the lengths in seconds of closed-loop and peak workloads.
# A file in scenarios/, such as peak-worst-delay, sets its own length.
set -euo pipefail

scenario_directory=$(dirname "$0")/../scenarios
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
report_path=$output_directory/report.json

run_bench() {
	bin/keyforge-testbed bench --report "$report_path" --duration "${DURATION:-12}s" "$@"
}

# run_peak runs scenarios/peak.json with 70% secp256k1, modified by the jq filter $1.
run_peak() {
	jq ".phases[0].duration_s = ${PEAK_DURATION:-300} | .expect = {keys_not_issued: {max: 0}}
		| .curves = {ed25519: 0.3, secp256k1: 0.7} | $1" "$scenario_directory/peak.json" >"$output_directory/scenario.json"
	bin/keyforge-testbed run "$output_directory/scenario.json" --report "$report_path"
}

# resolve_behavior prints the testbed's name of behavior $1. In a release without probes, silent is selectively silent.
resolve_behavior() {
	if [[ $1 == flood ]]; then
		echo accusation-flood
	elif [[ $1 == selectively-silent && $(bin/keyforge-testbed bench --help) != *selectively-silent* ]]; then
		echo silent
	else
		echo "$1"
	fi
}

run_workload() {
	local name=$1 concurrency=$2
	if [[ -f $scenario_directory/$name.json ]]; then
		bin/keyforge-testbed run "$scenario_directory/$name.json" --report "$report_path"
		return
	fi
	case $name in
	ed25519 | mixed) run_bench --concurrency "${concurrency:-256}" --curve "$name" ;;
	secp256k1) run_bench --concurrency "${concurrency:-128}" --curve secp256k1 ;;
	sign) run_bench --sign --curve mixed --concurrency "${concurrency:-128}" ;;
	ecdsa) run_bench --sign --scheme ecdsa --concurrency "${concurrency:-32}" --warmup 55s ;;
	ecdsa-idle) run_bench --sign --scheme ecdsa --signatures-per-second 2 --operators 31 --warmup 10s ;;
	ecdsa-first-*)
		run_bench --sign --scheme ecdsa --concurrency 1 --operators 40 --warmup 10s --faulty-per-committee 10 \
			--fault-mode "${name#ecdsa-first-}"
		;;
	ecdsa-idle-*)
		run_bench --sign --scheme ecdsa --signatures-per-second 2 --operators 31 --warmup 10s --faulty-operators 10 \
			--fault-mode "${name#ecdsa-idle-}"
		;;
	reads) run_bench --concurrency "${concurrency:-256}" --reads-per-second 20000 ;;
	pool-3000) run_bench --concurrency "${concurrency:-256}" --operators 3000 --warmup 60s ;;
	reshare) run_bench --concurrency "${concurrency:-128}" --reshare --warmup 12s ;;
	reshare-absent)
		run_bench --concurrency "${concurrency:-256}" --reshare --warmup 16s --faulty-per-committee 10 \
			--fault-mode "$(resolve_behavior selectively-silent)"
		;;
	peak-honest) run_peak . ;;
	peak-round-trip) run_peak '.cluster.round_trip_ms = 80' ;;
	peak-*) run_peak ".adversaries = [{behavior: \"$(resolve_behavior "${name#peak-}")\", per_committee: 10}]" ;;
	[0-9]*-*)
		run_bench --concurrency "${concurrency:-256}" --faulty-operators "${name%%-*}" --warmup 15s \
			--fault-mode "$(resolve_behavior "${name#*-}")" --curve "${CURVE:-mixed}"
		;;
	*)
		# Sessions with silent members wait for timers, so saturation needs more outstanding requests.
		[[ $name != *silent ]] || concurrency=${concurrency:-512}
		run_bench --concurrency "${concurrency:-256}" --faulty-per-committee 10 --warmup 15s \
			--fault-mode "$(resolve_behavior "$name")" --curve "${CURVE:-mixed}"
		;;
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
			(select(.encrypted_justification_fraction > 0) | "encrypted=\((.encrypted_justification_fraction * 1e4 | round) / 100)%"),
			(select($workload | startswith("reads")) | "reads=\(.reads) failed=\(.reads_failed) read_ms=\(.read_latency_ms | join_values)"),
			(select(.phases | length > 1) | "phases=\([.phases[] | "\(.keys_per_hour / 3600 | round)/s:\(.latency_ms.p99 | round)ms"] | join(","))"),
			(select(.tenant_latency_ms | length == 2) | "small_tenant_ms=\(.phases[-1].tenant_latency_ms["tenant-2"] // {} | join_values)"),
			(select(.signatures > 0) | "signatures=\(.signatures) sign_ms=\(.signature_latency_ms | join_values)"),
			(select(.signatures + .ecdsa.signatures > 0) | "signatures/s=\(.signatures_per_s + .ecdsa.signatures_per_s | round_value) cpu_per_signature=\(.cpu_ms_per_signature | join_values)"),
			(.ecdsa | select(.signatures > 0) | "ecdsa=\(.signatures) ecdsa_ms=\(.signature_latency_ms | join_values)"),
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
