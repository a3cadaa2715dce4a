# Serial timers, and a new pool's latency

## Problem

Under `worst-delay` at 4,000 keys an hour, the p99 was 330 to 350 ms. The grace period for dealings and the complaint window are 275 ms of that, one after the other. At 10 keys a second on a new pool, it was 465 to 593 ms.

## Why the two timers still add up

Nine colluders deal at the end of the grace period, and the tenth answers everything until it is sent those dealings. The runner cannot tell that from nine slow honest dealers and a slow victim. It must take the dealings, and the victim's window can only start once they exist. So **a key takes the grace period plus the window**, unless one of the two promises is weakened. We tried these ways around that on paper.

| design | why it fails |
|---|---|
| Start a member's window with its first unanswered request | The colluder answers every request but the last |
| Serve the first t dealings at once, and the others as they arrive | The last timely dealing still needs its window, and nearly every honest session gets a second round |
| Each member signs pad·G for all dealers in the first round, so that the runner finds invalid shares itself and the window starts with the request to deal | It absorbs everything else into the window, for 20 ms of CPU time per key. But a colluding dealer and member then present a mismatch at the end of the window. An honest dealer must get time to convict a liar, so the grace period returns after the window |
| Give a recipient no window, since its justified share is valid anyway | A key would take 60 ms, but a slow victim would no longer disqualify its dealer |
| Commit and witness the record during the window, and release it afterwards | A complaint could not change it. A second record for the decision takes as long as the first |
| Start the window with the headers | A victim cannot complain without the body, so that only shortens the window, by 3 to 8 ms |

## What no longer adds up

Everything else that followed the grace period derived from q, the time of the t-th answer. Beside ten silent members that is the slowest honest one. A busy runner allowed 6q for late dealings, then 3q for acknowledgements, then 9q for proofs. One slow machine was thus multiplied by 18, at the colluders' choice.

Those allowances now derive from the majority's delay, times 1.5, if that is less than q. Colluders could always make q the delay of the 11th honest member by answering at once, so an honest member's guaranteed time has barely changed. The complaint windows still derive from q.

- The floor of the grace period counts from the majority's answer, and so overlaps the wait for the slowest honest dealer.
- An idle runner's allowance for late dealings overlaps the grace period and the round of the headers. Beside a silent member, an honest dealer therefore has about 2q less than before, unless fewer than t cooperative dealers precede it.
- A dealer that missed the first round no longer gets its own time for proofs on top.
- A member gets 1.5 of its link's round trips. That ended the needless justifications across three sites, and let the first estimate of a delay be 1.5 times its sample instead of 3.

`TestSearch -strategy-count 120`, in virtual time. The colluders can now also reject the headers, keep one dealing back, and deal around the end of the grace period. Each cell is the slowest session in ms, and no strategy excluded an honest dealer.

| condition | 614f4cf0 | first version | now |
|---|---|---|---|
| 1 ms links | 306 | 306 | 301 |
| One honest member 40 ms slow | 353 | 336 | 306 |
| The same, busy | 888 | 556 | 502 |
| 82 ms round trips | 1,106 | 1,106 | 976 |
| Changing strategies | 306 | 320 | 301 |
| Changing strategies, busy | 450 | 465 | 465 |

The search found three flaws in the first version:

1. A timely dealing waited for its [batch](late-members.md), and so for the slowest honest member.
2. Colluders that answered just before the straggler's timer brought back the longer, estimated grace period.
3. A late dealer whose windows ended just before the closing replaced the signed draft.

The dearest of 40 strategies in `TestSearchCostStrategies` took 1.48 times the processor time of a flood, against 1.69 before, in one noisy run each.

`worst-delay` now also keeps one dealing back. One strategy makes nine honest dealers justify twice, which costs pads and no time.

**On real processes, the target of 330 ms is not reliably met.** Two runs of `peak-worst-delay` at d5f37d66, on 32 otherwise idle cores and with the new strategies, had a p50 of 307 and 306 ms, and a p99 of 338 and 328. Before, it was 350, 330 and 331. Those runs were not traced. The pool is new in them, so first sessions and encryptions are the suspects.

## Earlier requests

- **Justifications are requested once f members have rejected a dealing.** [idle-latency](idle-latency.md) rejected that for 5 ms. With a slow honest member it saves one of its three answers: the median flooded key with 10% late operators fell from 1,426 to 1,038 ms, and without any from 76 to 56 ms (virtual time). It helps only against colluders that reject.
- **The verifier gets the justifications as they arrive,** in seven more messages. A separate worker decides that by its own load, because the replicas are usually busy long before it is. On one machine, the time from the last justification to the second signature was 6 to 7 ms before and after, so this is for two-core workers, where it was 48 ms. It was not measured there.
- **The runner calls a draft final without waiting for its replica's receipt,** and the replica sends the key once it has both signatures. That removes two hops between a separate worker and its replica.
- **A runner avoids a slow verifier.** It chose by unfinished tasks, of which it rarely has any, so a replica whose machine was slow kept its full share. On separate machines, that added 250 ms to the slowest keys. One that answers 100 ms late now verifies 9 of 160 keys instead of 42 (virtual time).

## A new pool

`bench --curve mixed --faulty-per-committee 10 --fault-mode worst-delay --creates-per-second 10 --warmup 2s --duration 15s`, on 32 otherwise idle cores. From the fourth second on, nearly every key took under 320 ms. In the two before, all 300 dealers ordered their 600 streams of pads, which is about 40 CPU-seconds, and every round waited for a core.

A relay now spreads such a burst over 10 s. Each closed session pays for as much prefetching as its encryptions may have cost, so a cold cluster at saturation still needs only about 3 s.

| | p99, ms | slowest, ms | justifications without pads |
|---|---|---|---|
| 614f4cf0, traced | 687; 576; 547 | 727; 694; 577 | 18% |
| The first version of the timers, traced | 540; 451; 450 | 628; 508; 505 | 17% |
| And spread prefetches, with other work on arithmetic | 345; 345; 492 | 345; 345; 1,280 | 38 to 42% |

The host withheld 2% of the CPU time in the last run of the last row, and at most 0.1% in the other two.

**We did not lower the share of encryptions at 4,000 keys an hour.** It is that of a pool's first two minutes, in which each dealer misses once per curve. Those 1,000 encryptions cost a fifth of the prefetch that ends them, and fit into the complaint window.

At a high rate, each stream learned its demand from its own few uses. A dealer now also sizes its orders by its total demand. For the 1.6 pads per second and stream of 1,000 keys a second, the first 100 justifications had 1 miss and 118 orders, instead of 4 and 177 (`TestSuddenLoadCausesFewMissesAndOrders`).

## The time outside the timers

We traced the first 20 s of `peak-worst-delay`, in which the pool is newest: 26 keys in each of three alternating runs, on 32 otherwise idle AMD EPYC vCPUs. The cells are the median key's times, in ms after the request.

| event | before | with earlier bodies |
|---|---|---|
| Most members have dealt | 10; 8; 8 | 9; 8; 8 |
| The headers leave | 35; 33; 34 | 34; 34; 34 |
| The last bodies leave | 46; 44; 44 | 39; 41; 39 |
| 21 justifications have arrived | 97; 89; 87 | 87; 89; 88 |
| The draft is final | 296; 294; 294 | 289; 292; 290 |
| The key is certified | 310; 306; 305 | 303; 304; 301 |
| The client has verified it | 321; 316; 312 | 312; 313; 311 |
| The same for the second slowest key | 334; 320; 328 | 329; 327; 324 |

- **The colluders' windows started 10 ms after the headers,** because the runner first verified their acknowledgements. One that omits a dealing needs the body whether or not it is valid, so it no longer waits for that. After a forged one, the exact commitments and the single verifications now use all cores. The two were measured only together: the bodies leave 5 ms earlier.
- **Encryptions were the wrong suspect.** The justifications end 200 ms before the window does, with or without pads.
- **The slowest keys have no common cause.** They lose 5 to 15 ms in one or two of the first dealings, the commit with its witnesses, and the client, which verifies each credential once.
- **Verifying the credentials beside the record in the SDK** (88a93c3b) was removed again. From the certified key to the client, the median took 13, 21 and 12 ms without it, and 13, 23 and 9 with it. The host withheld 8 to 41% of the cores' time in those runs, so a gain of 2 ms would not have shown.
