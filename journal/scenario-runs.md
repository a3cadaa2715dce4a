# Every scenario on the final design

## Method

62 of the 64 files ran once each, one after another, on 32 otherwise idle cores with at most 1% steal time. The first eleven ran at 8bb6da64, and the others at e133697b. `peak-worst-delay` has [three runs of its own](../docs/performance.md#latency-at-4000-keys-an-hour). The 62 runs issued 263,709 keys, and verified 7,264,006 shares. No safety check failed.

## Three misses

- **`slowness-70-percent` left out 4.1% of the honest dealers,** where the previous single run had 0.56%. The mean latency was 80 ms for 18 s, then 0.5 to 3.2 s for 18 s, and then 100 ms again. In three more runs on a quiet machine it left out 0.01; 1.5; 1.5%, at 181, 265 and 281 thousand keys an hour. Alternating with those, 324f5ae0 left out 0; 2.4; 0% at 75, 269 and 235. So both builds fail from about 265,000, and the scenario's first phase decides the offered rate. We guess that a short delay made many members late, whose disputes and exchanges of pads then kept the pool's 8 cores full. That is not traced.
- **`slow-machine-saturated` kept 52% of its rate.** It fell from 480 keys a second to 34, took 12 s to reach about 290, and stayed there until the fault ended. We did not trace that plateau. `slow-machine-outstanding`, a closed loop with the same delay, kept 84%.
- **`large-pool` issued 649,000 keys an hour.** [The pair keys](bugs/large-pool-overloads-one-machine.md) are the known cause.

`slow-disks` and `slow-machine` had missed in their previous runs, with 47% and 4.6 s. They now pass, the second narrowly.

## The soak

`random-faults` takes over half an hour, and has not had the machine to itself. A run at f3ebb566 shared it with work that raised the load average to 450. It passed every safety check through 479 faults, with 1,045,931 shares verified. But 2,472 of 36,358 requests had no key when it ended, which fails the scenario. At most four sessions were open then. That build still had [the limiter's pacing bug](bugs/pacing-outlasts-an-outage.md), and we did not separate that cause from the lack of CPU time.

## Two cores

`go test ./...` ran at 324f5ae0 in two halves, each confined to two cores, in 16 and 28 minutes. One test of `objectstore` failed. SeaweedFS names its Unix sockets in the temporary directory after its ports, and another checkout had used the same ports in another network namespace. Six such runs at once reproduced that, and all passed once each had its own temporary directory.

## Results

Checks of missing keys, failed signatures and injected faults are omitted.

| scenario | keys | report fields, with their limits |
|---|---|---|
| `burst-small-tenant` | 3,947 | `phases.1.tenant_latency_ms.tenant-2.p50` 502.8 (at most 1000) |
| `burst` | 9,226 | `phases.1.saturation_fraction` 1.207 (at least 0.8); `phases.1.tenant_latency_ms.tenant-2.max` 932.4 (at most 2000); `phases.3.latency_ms.p99` 127.9 (at most 1000); `peak_node_rss_mb.referee` 889.1 (at most 2000); `peak_node_rss_mb.operator` 55.05 (at most 100) |
| `cheaters-accuser-restart` | 211 | `ejection_latency_ms.p99` 22.53 (at most 1000); `ejected_cheaters` 3 (at least 3) |
| `cheaters-cpu-starved` | 2,842 | `ejected_cheaters` 8 (at least 8); `ejection_latency_ms.p99` 539.3 (at most 1000) |
| `cheaters-justification` | 93 | `ejection_latency_ms.p99` 18.01 (at most 1000); `ejected_cheaters` 2 (at least 2, at most 2) |
| `cheaters-pads` | 448 | `ejected_cheaters` 4 (at least 4, at most 4); `encrypted_justification_fraction` 0.5734 (at most 0.6) |
| `cheaters-round-trip` | 185 | `ejected_cheaters` 8 (at least 8); `ejection_latency_ms.p99` 676.4 (at most 1000) |
| `cheating-coordinator` | 301 | `ejected_honest` 0 (at most 0) |
| `coordinators-paused` | 1,376 | `phases.1.keys_per_hour` 290900 (at least 230000); `phases.2.keys_per_hour` 274000 (at least 230000); `phases.2.latency_ms.p50` 60.48 (at most 500) |
| `departure` | 15,314 | `min_honest_holders` 31 (at least 31); `repair.first_reshare_s` 0.2159 (at most 2); `repair.latency_ms.p99` 216.7 (at most 1000) |
| `drop-relay` | 3,200 | `phases.1.latency_ms.p99` 645.3 (at most 2500); `phases.3.latency_ms.p99` 292.6 (at most 1000) |
| `ecdsa-faults` | 34 | `ecdsa.signatures` 53 (at least 25); `ejected_cheaters` 4 (at least 1) |
| `ecdsa-flood` | 141 | `ecdsa.signatures` 943 (at least 500); `phases.1.latency_ms.max` 1046 (at most 3000); `signature_latency_ms.max` 832.3 (at most 3000) |
| `equivocation` | 178 | `ejected_cheaters` 3 (at least 3); `ejection_latency_ms.p99` 15.41 (at most 1000) |
| `failover-partition` | 11,797 | `phases.2.latency_ms.max` 2338 (at most 3000); `reads_failed` 0 (at most 0) |
| `failover-peak` | 334 | `phases.1.latency_ms.max` 453.4 (at most 700) |
| `failover-workers` | 14,460 | `phases.2.latency_ms.p99` 302.2 (at most 1000); `phases.3.latency_ms.max` 652.5 (at most 3000); `phases.4.latency_ms.p99` 245.6 (at most 1000); `phases.5.latency_ms.max` 1488 (at most 3000); `phases.6.latency_ms.p99` 628.5 (at most 1000); `phases.7.latency_ms.max` 689 (at most 3000); `phases.8.latency_ms.p99` 254.4 (at most 1000) |
| `failover` | 12,508 | `phases.2.latency_ms.max` 453.1 (at most 3000); `reads_failed` 0 (at most 0) |
| `flood-every-committee` | 77 | `raft_entries_per_key` 2.883 (at most 3.1); `honest_exclusion_fraction` 0 (at most 0); `min_honest_holders` 21 (at least 21) |
| `flood-fixed-cheaters` | 129 | `raft_entries_per_key` 2.016 (at most 3.1); `honest_exclusion_fraction` 0 (at most 0); `min_honest_holders` 21 (at least 21) |
| `flood-saturated` | 4,086 | `honest_exclusion_fraction` 0 (at most 0.00012) |
| `garbage` | 618 | `phases.1.latency_ms.p50` 20.75 (at most 100); `honest_exclusion_fraction` 0 (at most 0.001) |
| `idle-cliff` | 1,138 | `phases.0.latency_ms.p99` 298.9 (at most 1000); `phases.1.latency_ms.p99` 308.3 (at most 1000); `phases.2.latency_ms.p99` 304.1 (at most 1000); `phases.3.latency_ms.p99` 314.2 (at most 1000); `phases.4.latency_ms.p99` 336.1 (at most 1000) |
| `idle-flapping` | 689 | `phases.1.latency_ms.p99` 322.7 (at most 1000) |
| `idle` | 0 | `private_node_rss_mb.operator` 8.163 (at most 15); `startup_s` 1.53 (at most 30); `peak_node_rss_mb.operator` 29.88 (at most 30) |
| `kill-all` | 927 | `faults.0.recovery_s` 2.227 (at most 10) |
| `large-pool-idle` | 120 | `latency_ms.p99` 34.17 (at most 350) |
| `large-pool`, **missed** | 8,928 | `phases.1.latency_ms.p99` 44.86 (at most 350); `phases.2.keys_per_hour` 649300 (at least 1000000) |
| `leader-hung-disk` | 134 | `reads_failed` 0 (at most 0); `phases.1.latency_ms.max` 874.7 (at most 3000); `phases.2.latency_ms.p99` 23.04 (at most 350) |
| `leader-lossy-link` | 121 | `reads_failed` 0 (at most 0); `phases.1.latency_ms.max` 2007 (at most 3000); `phases.2.latency_ms.p99` 22.84 (at most 350) |
| `leader-slow-disk` | 122 | `reads_failed` 0 (at most 0); `phases.1.latency_ms.max` 755.4 (at most 3000); `phases.2.latency_ms.p99` 23.88 (at most 350) |
| `lying-replica-coalition` | 340 | `ejected_cheaters` 4 (at least 1) |
| `one-faulty-saturated` | 3,370 | `honest_exclusion_fraction` 0.0001682 (at most 0.002) |
| `operator-disks` | 579 | `min_honest_holders` 31 (at least 31) |
| `overload-faulty` | 16,678 | `phases.1.saturation_fraction` 1.042 (at least 0.9); `phases.1.tenant_latency_ms.tenant-2.p99` 783.3 (at most 1000) |
| `overload` | 15,087 | `phases.1.saturation_fraction` 1.519 (at least 0.8); `phases.1.tenant_latency_ms.tenant-2.max` 843.2 (at most 2000); `phases.3.latency_ms.p99` 136.8 (at most 1000); `peak_node_rss_mb.referee` 804 (at most 2000); `peak_node_rss_mb.operator` 59.77 (at most 100) |
| `peak-always-silent` | 732 | `phases.1.latency_ms.p99` 21.52 (at most 150) |
| `peak-changing-tactics` | 145 | `latency_ms.p99` 296.1 (at most 350) |
| `peak-mixed-behaviors` | 123 | `phases.0.latency_ms.p99` 297.5 (at most 350) |
| `peak` | 64 | `startup_s` 1.523 (at most 30); `min_honest_holders` 31 (at least 31); `latency_ms.p99` 29.65 (at most 1000) |
| `poison-absent-pads` | 61 | `keys_with_qualified_poisoner` 5 (at least 1); `ejected_cheaters` 3 (at least 1); `encrypted_justification_fraction` 0.2972 (at most 0.6) |
| `poison-absent` | 204 | `ejection_latency_ms.p99` 66.69 (at most 1000); `keys_with_qualified_poisoner` 204 (at least 100); `ejected_cheaters` 10 (at least 10); `min_honest_holders` 21 (at least 21) |
| `pool-mixed-behaviors` | 371 | `phases.0.latency_ms.p99` 294 (at most 350) |
| `referee-disks` | 1,311 |  |
| `refused-evidence` | 78 | `phases.1.latency_ms.p50` 19.4 (at most 100) |
| `reshare-kills` | 5,200 |  |
| `round-trip-silent` | 1,340 | `phases.1.latency_ms.p99` 866.5 (at most 1000) |
| `seventy-percent-faulty` | 16,607 | `phases.2.latency_ms.p99` 290.8 (at most 1000); `phases.3.latency_ms.max` 448.8 (at most 3000); `phases.4.latency_ms.p99` 301.9 (at most 1000); `phases.5.latency_ms.max` 338.3 (at most 3000); `phases.6.latency_ms.p99` 273.5 (at most 1000); `phases.7.latency_ms.max` 534.5 (at most 3000); `phases.8.latency_ms.p99` 275.8 (at most 1000) |
| `signing-faults` | 811 | `signatures` 617 (at least 400); `ejected_cheaters` 2 (at least 2) |
| `silent-round-trip` | 2,160 | `phases.1.latency_ms.p50` 2245 (at most 4000); `phases.2.keys_per_hour` 327900 (at least 290000) |
| `silent-saturated` | 7,629 | `leader_cpu_ratio` 0.2026 (at most 1.3) |
| `slow-disks` | 13,287 | `phases.1.saturation_fraction` 0.5803 (at least 0.5) |
| `slow-domain-onset` | 1,958 | `phases.1.latency_ms.p99` 503.7 (at most 2000) |
| `slow-machine-outstanding` | 19,611 |  |
| `slow-machine-saturated`, **missed** | 28,401 | `phases.2.saturation_fraction` 0.5242 (at least 0.8) |
| `slow-machine-slow-first-commit` | 4,225 | `phases.1.keys_per_hour` 758300 (at least 720000); `sessions.aborted` 0 (at most 0) |
| `slow-machine` | 8,141 | `phases.1.latency_ms.p99` 2345 (at most 2500); `phases.1.keys_per_hour` 530600 (at least 486000) |
| `slowness-70-percent`, **missed** | 4,833 | `phases.2.honest_exclusion_fraction` 0.04075 (at most 0.001) |
| `slowness-saturated` | 5,234 |  |
| `small-tenant-degraded` | 11,241 | `phases.2.tenant_latency_ms.tenant-2.p99` 743.5 (at most 1000) |
| `wide-area-burst` | 144 | `phases.2.latency_ms.max` 1248 (at most 3000) |
| `wide-area-signing` | 60 |  |
