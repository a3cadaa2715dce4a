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

The p99 across three sites was 1,012 ms, against 763 ms at 2f5041f in runs of 45 s on twice as many pool machines with twice the cores. 5.6% of the sessions were disputed although every operator was honest. We did not run the old build on the same machines, so this may be a regression.
