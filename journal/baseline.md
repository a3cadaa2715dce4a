# The baseline

Speed work needs a fixed commit to compare with. The tag `baseline`,
`b64c3b6d726d44f7122360ec5e04cc38f6310801`, marks the last commit before any of it. There every member
checks every dealing on its own.

## Figures

A first single run with the default flags, on 32 cores, gave 338,760 keys an hour at a p99 of 1,766 ms and
329 ms of CPU per key. The cluster was ready in 1.4 to 4 s, and an idle operator used 28.6 MB.

The runs below alternate with `ff83456`, which has the joint check and the first two dispute changes, on a
32-vCPU AMD EPYC (Zen 3) virtual machine. The default concurrency differs between the commits, so it is
explicit: `bench --duration 15s --concurrency 96`, and
`bench --duration 10s --warmup 3s --concurrency 16 --faulty-per-committee 10 --fault-mode MODE`.

| workload | commit | keys an hour | p99, ms | CPU per key, ms |
|---|---|---|---|---|
| honest | `baseline` | 224,400; 173,520; 125,760 | 2,739; 5,450; 5,369 | 446; 471; 543 |
| | `ff83456` | 1,135,680; 1,266,960; 1,075,440 | 511; 485; 731 | 72; 67; 74 |
| 10 silent | `baseline` | 120,240; 88,560; 41,400 | 662; 2,681; 2,437 | 622; 689; 977 |
| | `ff83456` | 17,640; 126,000; 84,240 | 5,483; 667; 1,202 | 1,561; 499; 608 |
| 10 flooding | `baseline` | 88,200; 26,640; 53,640 | 917; 3,617; 1,815 | 1,035; 1,740; 1,198 |
| | `ff83456` | 96,120; 125,280; 93,240 | 1,599; 713; 945 | 655; 576; 671 |

drand/kyber ran after each of the six runs: 8,470 to 10,313 ms of CPU per key when everyone is honest, and
45,641 to 48,406 ms under the flood. No run had a violation.

## What was wrong with the method

- A machine that runs nothing else is not quiet. Its virtual CPUs waited for the host for 3% to 31% of each
  run, and one workload varied sevenfold on one commit. CPU per key is not immune, because the idle cost of
  300 processes is divided among fewer keys. `scripts/measure.sh` therefore prints the steal time of every
  workload.
- "AMD EPYC" names two processors. The peer took 4,889 ms on the Zen 5 development machine and at least
  8,470 ms on this Zen 3 one. Only figures from one alternating series are comparable.

## Result

99bd933 against `baseline`, alternating on one Zen 3 machine, with `DURATION=10 scripts/measure.sh`. Steal
time was 8% in the first baseline run, and at most 2% in every run of 99bd933.

| workload | `baseline`, thousand keys an hour | its p99, ms | its CPU per key, ms | 99bd933, thousand keys an hour | ratio of medians |
|---|---|---|---|---|---|
| `ed25519:256` | 211; 240; 264 | 8,580; 7,008; 6,380 | 459; 419; 401 | 2,086; 2,289; 2,385 | 9.5 |
| `secp256k1:128` | 136 (one run) | 6,225 | 764 | 1,129; 1,231; 1,253 | 9.0 |
| `silent:40` | 146 (one run) | 1,451 | 578 | 256; 292; 316 | 2.0 |
| `flood:40` | 95; 108; 111 | 2,895; 2,353; 2,105 | 972; 898; 896 | 249; 257; 288 | 2.4 |
