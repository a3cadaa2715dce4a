# The scheduler and cheaper disputes on separate machines

## Problem

On one machine, every role shares the same cores, so any saving of CPU time raises the rate. With 2-core replicas on their own machines, only the replicas' time counts. [Scaling](../docs/scaling.md) has the final figures; this entry records what the runs on the way showed.

## Steps

Keys a second with 70% secp256k1. Single runs unless there are three.

| commit | healthy | 10 `selectively-silent` | replicas' CPU |
|---|---|---|---|
| cb8afe3 | 359 | 74 | 76 to 97% |
| b4696d1: the scheduler, and the first cheaper disputes | 305 | 62; 64 | 68 to 98%, mostly 80 |
| 1fe210a, with a longer latency target | 389; 356; 375 | 76 | |
| The same with [batched verification](replica-cost.md) | 483; 467; 488 | 96 | |
| 524d71b | 497; 530; 515 | 90; 94; 81 | |

## Wrong guesses

- We expected the combination of pads to help everywhere, since it removes a third of a disputed key's arithmetic. It moves the remainder from idle members to the replicas, where it was 19% of the profile. Dropping it gave 108 and 81 keys a second against about 100, so it stayed.
- The first limiter kept queues short and left the replicas a fifth idle. It was slower than the code that it replaced.
- We took the needless handovers of saturated leaders as fixed, because the one-machine scenario no longer shows them. With a slow pool machine and 1,344 outstanding creates they still occur. A leader's round trip to a quorum reached 119 ms, it handed over, and its successors reached 758, 883 and 1,037 ms and did the same, 6 to 8 s apart. The client's 1,344 requests move at each handover. We did not find out why the load signal does not suppress this.

## What limits a disputed key

At b4696d1, verifying justifications was 37% of the replicas' time, combining pads 19%, building the key 11% and validating dealings 6%. The target of 170 keys a second needs about 110 disputes a second on ten cores, so nearly half of today's cost has to go. Only verifying the sum of the proofs offers that much, and it still lacks a reviewed soundness argument.

## Long runs

During 30 minutes at saturation, the replicas' descriptors grew by 60 to 160 and their memory by about 230 MB. The store's open files and caches would explain both, but we did not check that, and the run is too short to show a plateau.

The p99 across three sites was 1,012 ms, against 763 ms at 2f5041f in runs of 45 s on twice as many pool machines with twice the cores. 5.6% of the sessions were disputed although every operator was honest. We did not run the old build on the same machines, so this may be a regression. Later runs with the leader at the client's site had 723 to 780 ms, and at most 4 disputes in 467 keys. [Another entry](replica-memory.md) explains the growth.

## A slow leader

The runs at bf1c390 moved the leader to the first replica, so that all would be comparable. That machine turned out to be the worst of the five, with 10 to 20% steal time. The move failed in the first healthy run, which issued 484 keys a second under another leader, against 309 and 350 under that one. We noticed this after ten runs, and kept the leader for the rest.

To tell a regression from the hardware, we ran d6917cf once per workload on the same machines, starting with the same leader:

| workload | bf1c390 | d6917cf |
|---|---|---|
| Healthy | 309; 350 | 414 |
| 10 `selectively-silent` | 67; 71; 68 | 63 |

So these machines are slower than those that gave 515 and 90. The comparison is not clean, because d6917cf handed over to another replica in both runs. That shows a cost of ending the cascade of handovers: a saturated leader on a slow machine now stays, and the followers idle. A leader would have to compare its speed with its peers' to do better. The cheaper disputes since d6917cf show no clear gain under such a leader.

## 1,000 machines

The first run, at cb8afe3, had a median of 236 ms and a slowest key of 705 ms at 4,000 keys an hour, a burst of 1,088,000 keys an hour, and 4.9 s when the leader and 99 machines failed. The second, at bf1c390, had 104 ms, 660 ms, 1,316,000 and 4.2 s. We did not find out why the burst halves within 30 s on mostly idle replicas. The open sessions fell from 369 to 255 meanwhile, which points at the limiter.

## Mistakes in the method

- We gave each run of the scale-out series 52 s, but the client needs over a millisecond per key for its final check. The next cluster replaced the first under it, and those runs have a rate but no complete check. Two runs left no report.
- `audit-shares --profile` lists every key on every machine, each from the leader, at 900 to 1,600 keys a second. Six machines had not finished a million keys after ten minutes. `export-keys` lists them once, and on 1,000 machines we also split its file by machine.
