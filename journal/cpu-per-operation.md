# CPU time per operation

## Problem

On 32 cores with 300 operators, honest keys ran at 1.92 times c5569bf2's rate, reshares at 1.58 and Schnorr signatures at 1.24. The targets are 2.5, 2 and 1.5. With ten faulty members, the rate was at its target of 3 only within the noise.

## Profile

`perf record -a -g` for 5 s of `bench --operators 100 --curve mixed --concurrency 128`, on a Xeon that other work shared, one run each. The figures are percent of all nodes' samples. A sample counts for the first row that its stack matches, from the top.

| category | honest, before | after | flood, before | after | reshare, after the first two changes |
|---|---|---|---|---|---|
| Syncs and files | 2.9 | 1.9 | 2.7 | 1.8 | 2.0 |
| Sockets | 3.7 | 2.7 | 3.9 | 2.8 | 3.5 |
| Allocation and collection | 9.9 | 8.3 | 9.9 | 9.6 | 10.6 |
| Go's scheduler and monitor | 4.8 | 3.3 | 5.8 | 3.7 | 3.9 |
| Other kernel time | 4.0 | 1.6 | 5.2 | 1.7 | 1.8 |
| TLS | 2.9 | 2.6 | 3.3 | 2.7 | 3.6 |
| Signatures and the VRF | 11.8 | 14.1 | 11.9 | 13.6 | 18.8 |
| Hashing | 4.5 | 6.7 | 4.8 | 8.3 | 6.1 |
| Other arithmetic | 42.7 | 45.9 | 37.7 | 40.0 | 31.4 |
| The store, encoding and the rest | 12.7 | 13.1 | 14.9 | 15.8 | 18.2 |
| **Of all that, on replicas and their workers** | 44 | 40 | 44 | 45 | 41 |

The earlier runs had more competition for the cores, which inflates the kernel's rows. Cryptography was 55 to 60% before, so tuning the rest could not reach the targets.

## Roofline

CPU ms per key, from the best times of `BenchmarkUnanimousSteps`, `BenchmarkCombinePads` and `BenchmarkJustifications` on one thread of that Xeon. The two curves now cost about the same. The replicas' row is from operation counts.

| work | honest | flood |
|---|---|---|
| 31 dealings | 9.4 | 9.4 |
| Members verify the descriptor, acknowledge, and derive their shares | 5.2 | 4.8 |
| Two workers validate the dealings, and sum them | 3.2 | 3.2 |
| Two workers test the combinations, and verify the acknowledgements | 6.0 | 5.6 |
| 210 pads: commitments 2.2, justifications 1.1, two checks 7.5, audits 0.6 | | 11.4 |
| Replicas: VRF, signatures and hashes | 1.5 | 1.5 |
| **Cryptography** | **25** | **36** |
| The same with both threads of each core busy, at 1.6 times | 40 | 57 |
| 124 or 170 session messages, at 45 µs | 5.6 | 7.7 |
| **Bound, without Raft, stores, witnesses and the API** | **46** | **65** |

## Changes

Each figure is the part's share of all samples in those profiles, before and after. The totals fell too, so equal shares are a gain.

| change | workload | before | after |
|---|---|---|---|
| [One field](one-field.md): the dealings' secp256k1 products | honest | 11.1 | 12.2 |
| [Testing the combinations](combination-test.md) | honest | 15.1 | 11.0 |
| Lagrange numerators | reshare | 6.8 | 1.8 |
| Tables instead of inversions for Lagrange weights | signature | 2.4 | 1.1 |

These were measured otherwise, or only before:

| change | gain |
|---|---|
| Hints and 64-bit weights for signatures and proofs | 280 square roots per key, or 1.2 ms (counted) |
| Shares by Horner's rule on unreduced integers | 16 to 11 µs per dealing |
| Credentials travel encoded, and only to dealers | Encoding and decoding them was 2.6% of a reshare |
| A dealer finds its own header in a full outcome, and verifies no other | That was 1.2% of a reshare, and 0.6% under a flood |
| Late headers are verified in a batch, and looked up before their record | Those were 1.7% and 2.1% under `worst-cost` |
| The testbed's cheaters decode a reshare's descriptor with its hints | That was 5.7% of a reshare with absent members. **It is a cost of the testbed, which c5569bf2's still pays** |

An own header binds the descriptor as a verified one does: the operator has signed those bytes for that context itself. A cached credential's key covers the member's keys and the curves, so a hit repeats exactly an earlier check.

## What failed or was not built

| option | result |
|---|---|
| A timer slack of 0.5 ms, so that the runtime's monitor polls less | Its share stayed at 1.9% |
| Profile-guided optimization | 0 to 6% of most steps, and 9 to 14% of validating dealings. It needs a stored profile, and a second build of all dependencies |
| One signature for a batch of descriptors | An operator is in a tenth of the committees, so it rarely sees a batch twice. It saves 30% of the verifications at 250 reshares a second (computed), and less in a repair |
| Taking an embedded worker's link for its replica's approval | 2% (profile), but nothing with separate workers |
| Pads and coefficients from SHA-256 | 2% (computed), for new vectors and a change of both checkers |
| One signature for an acknowledgement and its basis | 2% (profile), but 0.5 to 1 KB more in every record |
| Confirmations in batches | 3% of a reshare (profile), for a new record |
| Writing headers on the event loop | It would spare the monitor, but a stalled disk would stop the operator |
| Profile-guided optimization of `keyforge`, with a profile of `mixed` | 76, 74 and 68 ms per key against 90, 74 and 68, in alternating runs of `mixed`. The first pair had the most steal time |
| The field's reduction inside its multiplication; a loop over its rows, against the compiler's spills | 6% of a multiplication, which is under 1% of a key, for a repeated block; 2% slower |
| Single verifications for batches of pad deliveries with one or two signatures | 36 against 58 µs for one, and no gain for two |

## Result

`DURATION=8 scripts/measure.sh` with 300 operators on 32 otherwise idle AMD EPYC vCPUs, at most 2% steal time. **Each row is one run of each commit,** and e00d0e4a also has other changes to timers, admission and the replicas. `reshare` uses only Ed25519 keys.

| workload | c5569bf2 | e00d0e4a | ratio | target | CPU each at c5569bf2, ms | at e00d0e4a | of that on replicas |
|---|---|---|---|---|---|---|---|
| `flood`, thousand an hour | 186 | 648 | 3.48 | 3 | 488 | 129 | 52 |
| `mixed` | 578 | 1,236 | 2.14 | **Missed:** 2.5 | 150 | 71 | 29 |
| `reshare` | 464 | 881 | 1.90 | **Missed:** 2 | 191 | 101 | 40 |
| `sign`, a second | 583 | 864 | 1.48 | **Missed:** 1.5 | 41 | 28 | 3.4 |
| `worst-cost`, thousand an hour | not run | 481 | | 3 | | 191 | 67 |

Reshares with ten silent members in both committees took 138, 156 and 114 ms of CPU each, against c5569bf2's 451, 437 and 443. Those are alternating runs of 7 s with 100 operators on shared cores, whose rates say nothing.

## What stands in the way

- **Honest keys are at 1.5 times the bound, and flooded ones at 2.0.** No part that the design could lose exceeds 4%. The target of 2.5 needs 60 ms, and the options above sum to about 9%.
- **The machine was 15 to 25% idle** in every run, as was c5569bf2's once its wait for the disk is counted. The reshares and signatures had all 128 requests of their client running, so more concurrency may raise those two. For keys it does not: 550 open sessions used 86% of the cores, and 125 used 84%. [The kernel leaves those cores idle](#the-idle-cores).
- **A pool of 300 is still filling its pads after 15 s.** Batches then have about three pads. In one profile of it, at 71 keys a second on shared cores, verifying their signatures was 2.8%, and the runtime's monitor thread, which each write of headers wakes, 3.8%.

## The idle cores

We suspected admission, the client, batching delays and a serial stage. Each of those would leave too few threads runnable, so we sampled their number from `/proc/loadavg` every 5 ms, beside the idle time in `/proc/stat`. These are the ten measured seconds of three runs of `mixed` at 324f5ae0, on 32 AMD EPYC vCPUs under Linux.

| figure | first run | second | third |
|---|---|---|---|
| Thousand keys an hour | 950 | 1,167 | 1,347 |
| Idle time, % | 19 | 20 | 16 |
| Mean number of runnable threads | 114 | 122 | 125 |
| Cores beyond the number of runnable threads, % | 5 | 6 | 2 |

So gaps in the work explain at most a third of the idle time. In seconds without any gap, 14 to 17% were still idle. The guest's kernel then leaves cores idle while threads wait on others, or is slow to wake them. We did not find out which. Linux may also count threads that have just gone to sleep as runnable, which would hide some gaps.

We left the placement of the processes to the kernel: pinning them, or another scheduling class, would tune the measurement and change nothing for a deployment.

## The slow runs of `worst-cost`

Six runs of 7 s, on the same kind of machine, printed the session limit. Three were of 982bd50d, and three also kept the cluster busy for 2 s after a saturation while requests waited.

| build | limit | the cluster is busy, % of the samples | thousand keys an hour | CPU per key, ms |
|---|---|---|---|---|
| 982bd50d | 54 to 84 | 100 | 425 | 214 |
| Busy for longer | 59 to 82 | 100 | 389 | 233 |
| Busy for longer | 23 to 54 | 93 | 357 | 252 |
| 982bd50d | 25 to 32 | 100 | 227 | 355 |
| 982bd50d | 16 to 37 | 33 | 223 | 347 |
| Busy for longer | 9 to 37 | 53 | 182 | 410 |

**The rate follows the limit, which has no single stable value in this workload.** By Little's law, a session took about 0.45 s at a limit of 28 and 0.65 s at 80, so twice the load takes about 1.3 times as long. Admission aims at 1.35 times the duration at half of the load, which nearly every limit meets. The utilization gives no direction either: it is 77 to 86% at both limits, so the CPU time per key is highest where the rate is lowest. We infer that smaller batches and more wake-ups take that time. The three slowest runs also waited longest for the host's cores, which may be what lowers the limit at first.

Neither remedy that we tried was kept:

- **Staying busy for 2 s** shows no gain in that table.
- **A goal of at least the base plus 0.575,** up to 1.65, while the pool is 75 to 90% busy. In the scheduler's model with these delays, it raised the rate from about 111 to about 125 a second. From 70%, or without the upper bound, it failed the model's limits on the p99. On real processes it gave 132, 92 and 149 thousand keys an hour, against 110, a timeout and 112. The host withheld 8 to 41% of the cores' time, so that says nothing about the change.

Those last runs do show that steal time drives this workload's limit down to 8 to 32, with sessions that take up to eight times their target. The model does not reproduce that.

The model does show a low limit once it reports 80% for the pool too, which lowers the goal from 660 to 460 ms, beside 340 ms of timers. After 3 s of light honest load, and with these delays, seconds 3 to 10 had 87 and 80 keys a second for two seeds, against 124 and 123 with an idle pool. The rate was still 112 against 127 in the second half minute. `TestKnownIssueWorstCostKeepsTheLimitLow` has that case. With one pause of up to 400 ms a second, one seed fell to a limit of 15 from a cold start.

The leader also read the closing record twice and verified the signature for each member's report of a late header. It now ignores reports of a header that it is proposing. In one profile of each build, with 60 operators on shared cores, `View.FindHeader` fell from 4.2 to 1.0% of the replicas' time, and the verifications from 3.1% to under 1%.
