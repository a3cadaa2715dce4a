# Ejections on starved processors are slower than in 0.5.0

Open.

## Found by

A model that ran `cheaters-cpu-starved` on an idle machine, after [an earlier fix](extended-wait-delays-a-verdict.md).

## Symptom

At 32231fdf the slowest ejection took 1,923, 801 and 847 ms, where the limit is 1 s. Release 0.5.0 took 283, 459 and 416 ms. The cluster issued 78 to 82 keys a second instead of 49 to 62.

## Measurements

These runs shared the machine with other work, so only behaviors within one run compare. Each cell has the milliseconds from the cheat's delivery until the first replica applied the verdict, and until the client saw it.

| run | equivocation | malformed dealing | slowest other |
|---|---|---|---|
| 32231fdf | 443; 752 | 90; 377 | 235; 402 |
| 32231fdf | 407; 705 | 565; 1,081 | 249; 547 |
| 32231fdf | 421; 713 | 279; 433 | 191; 527 |
| 0.5.0 | 521; 939 | 251; 1,082 | 338; 756 |

An equivocation is the slowest to be applied in three of four runs. Its victim sees the conflict only in the bodies, after the runner has found its acknowledgement invalid. About 100 to 800 ms of each figure follow the verdict's commit, in both releases.

## A cause

During an extended wait, the runner withholds the bodies from a member that has not answered the headers, so as not to slow it further. A slow victim thus needs two of its own delays in a row, where 0.5.0 needed one. In virtual time, with 620 ms per answer, the verdict takes 1,363 ms instead of 768. It is not shown that this caused the run of 1,923 ms. An extension by itself delays no such verdict (`TestExtensionDelaysNoVerdictForAnEquivocation`).

## Attempt

With `areOverdue` returning `isExpired` alone, the bodies leave at the ordinary timer. The model's verdict then takes under 1 s, and all other tests of `internal/session/dkg` pass. It was not kept: every straggler would check all bodies again, which may undo what [extended waits](../extended-waits.md) gain in rate and in honest dealers. That needs `slowness-70-percent` and this scenario on an idle machine, and none was available.

## Test

`TestKnownIssueExtensionDelaysTheEvidenceOfASlowVictim` is expected to fail.
