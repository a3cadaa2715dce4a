# The latency of an ECDSA signature

[Performance](../docs/performance.md#ecdsa) has the commands and the current figures. No change here alters a message, a check or a state rule.

## The problem

On 31 operators with 2 requests a second, the slowest signature took 172 to 223 ms, where the target is 150. Against ten faulty members it took up to 1.9 s, where the target is 1.5.

A profile of one signature at a time had 940 ms of processor time, of which the operators took 779. It was flat: SHA-256 14%, Keccak 14%, secp256k1 about 15%, the VOLE's products and reductions 9%, TLS 5%. A signer's 37 ms ran on one thread, so a signer in two overlapping attempts needed 74 ms while ten holders were idle.

## Threads

| option | result |
|---|---|
| Document `max_procs = 4` | The default keeps the latency |
| More threads for the operators of a small local cluster | It helps only local clusters, and changes every other workload on them |
| Raise GOMAXPROCS around each step | Two stops of the world per step, also on a saturated machine |
| Decide by the load that the operator reports | That includes the use of its own threads, so an operator that is busy on one thread would never get a second |
| **Up to four threads for 30 s after a run, unless other processes load the machine** | Chosen. An operator without ECDSA runs has no timer and one thread |

The 128 columns of a base OT are also computed in parallel, because a fresh pass often has one pair per member. That was not measured alone.

The limit on the other processes' load was first 80%. A saturated machine reports only about 85%, so some operators may have kept their threads in the runs at saturation below, whose median rate is 9% lower than before. The ranges overlap, and the cause was not confirmed. The limit is now 60%. Saturation was not measured again.

## A signer that resets all its pairs

A signer with resets against over ten peers already counted as faulty from the next attempt. But the current one still ran its fresh pass if no better signers had joined, or the three restarts were used up. That signer then computes 20 batches of base OTs, about 0.6 s on one thread, and blocks the attempt anyway. Now the attempt ends at once. It adds a suspect, so it is one of the 11. After a doubling the fresh pass runs, because an honest holder whose setups a coordinator has desynchronized may be needed.

Alone, in virtual time, it removes the fresh pass of such a run (`TestSignerThatResetsAllPairsCausesAFreshPassOnlyIfItIsNeeded`).

## Answers just in time raised the timeout

This appeared while the expected-failure test was written. The timeout is four times the mean delay of the last answer, and a faulty signer chooses that delay. Answering just in time raised the timeout by 19% per round, up to 1 s.

| ten such signers, in virtual time without computation | one signature, s |
|---|---|
| Before | 17.9 |
| **A sample raises the mean only up to the timeout that would apply without the mean** | 4.6 |
| Signers that do not adapt, and always answer after 49 ms, before the change | 2.7 |

Capping every sample at that limit would let the mean decay for distant honest holders, which would then miss a timeout periodically. So a sample can hold the mean, and a doubling raises the limit. A faulty signer that is needed can cause a doubling.

## Results

The versions alternated on 32 AMD EPYC vCPUs. The old one is 324f5ae0. Steal time is in parentheses, and dominates several rows.

| workload | old | new |
|---|---|---|
| Honest, p50, ms | 114 (0%); 304 (29%); 126 (6%) | 78 (0%); 236 (22%); 85 (3%) |
| Honest, slowest, ms | 206; 5,118; 372 | 161; 1,494; 158 |
| Honest, processor time, ms | 1,066; 2,077; 1,275 | 1,143; 1,957; 1,143 |
| `force-resets`, slowest, ms | 243 (0%); 255 (12%); 305 (0%) | 201 (1%); 148 (2%); 189 (2%) |
| `force-resets`, slowest of the warm-up, s | 2.12; 1.83; 1.35 | 0.76; 1.12; 0.98 |
| `delay-signing`, slowest, ms | 1,535 (0%); 1,451 (5%); 1,862 (7%) | 1,454 (7%); 1,843 (14%); 1,605 (18%) |
| `malformed-signing`, slowest, ms | 1,679 (0%); 2,198 (16%); 2,112 (8%) | 2,126 (27%); 1,790 (15%); 2,107 (15%) |
| Saturation from 5 to 35 s, per second | 14.1 (0%); 14.7 (0%); 11.8 (1%) | 15.7 (0%); 15.4 (1%); 15.3 (1%) |
| Saturation from 44 to 54 s, per second | 30.2; 29.4; 26.1 | 26.9; 25.8; 27.2 |

The honest rows show the threads alone: a median lower by about a third, for 7% more processor time. The rows with other faulty members for each key show no gain that the steal time would not hide.

## What was not built, and what remains

- **Overlap.** The machine makes about 27 signatures a second, so each further overlapping one adds up to 37 ms to a median of 78. The remaining savings in the profile are 1 to 2% each: decoding the view twice, the public shares of each run, and a fused `combineRow`.
- **Attempts side by side.** Any two sets of 21 share at least 11 holders, and a coordinator does not know the liars, so one liar can block both. It doubles the work, and leaves the bound of 11.
- **Letting a late attempt continue** would allow a much shorter first timeout, and so save up to 0.4 of the 0.5 s that ten silent members cost. A holder would need several joins per run, and a coordinator several transcripts. This is the next step.
- **Readmitting a holder whose late answer arrives** could use the budget of the restarts. Liars would then add three attempts to every signature.
- **A pair whose check has failed** needs the fresh pass in every attempt until its victim restarts. That follows from the rule that no peer fails a check twice.
- **A new pool** exchanges setups in advance only while its machine is less than 60% busy. The benchmark saturates it from the first key, so it has no idle time to use.
