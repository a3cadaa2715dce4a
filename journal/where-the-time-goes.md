# Where the time of a create goes

## Question

On one machine, all roles share 32 cores, so every wait looks like a lack of CPU time. With each replica on its own two cores and 300 operators on other machines, what does a key with ten faulty members wait for, which role limits the rate, and how far are both from the hardware's limit?

## Method

300 operators ran on 75 machines, each replica and each of four coordinators on its own, all with two cores, and the client on eight. They are AMD EPYC virtual machines whose traffic passes through tunnels on their own cores. Between two replicas, we measured a round trip of 1.2 ms, 2.1 ms of CPU time to send a megabyte and 3.2 ms to receive one, and syncs of 0.6 to 2.9 ms. Machines lost a median of 2 to 9% of their time to other guests, and up to 54%.

70% of the keys are secp256k1, for four tenants with Zipf exponent 1.2. Every workload ran once, on a new cluster, and the client verified every key. [`timeline`](../docs/testing.md#timelines) supplies all times, which run from a replica's receipt of the request to the certified key. The client saw about 16 ms more.

### The limits

- **Latency, 29 ms.** Eight round trips (opening, dealing, acknowledging, justifying, verifying, issuing, witnessing, certifying) are 10 ms, and three syncs 4 ms. The arithmetic that cannot overlap is 15 ms: the runner's 15 and the verifier's 12.5 ms on two cores each, and 1 ms on a member. These are the best primitive timings for signed pads, the cheapest design that we know.
- **Latency with silent members, 304 ms.** The complaint window and the wait for dealings add 275 ms, which no hardware removes.
- **Rate, 345 keys a second** while the replicas' ten cores run and verify every session, at 29 ms per key. If that work could spread over all 168 cores, the 63 ms per key would allow 2,670.

## Before signed pads and workers

This is f7f7eefd. The columns have ten faulty members in every committee.

| | `accusation-flood`, 8 a second | `worst-delay`, 4 a second | `accusation-flood`, 64 outstanding |
|---|---|---|---|
| Keys traced | 229 | 140 | 260 |
| **Result; limit** | **p50 244, p99 422 ms; 29** | **p50 414, p99 704 ms; 304** | **31 a second; 345** |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | | |
| The session is assigned | 14 (75) | 9 (175) | 1,637 (2,899) |
| Dealings arrived | 21; 24; 32 (80; 84; 97) | 19; 47; 60 (90; 203; 211) | 1,643; 1,645; 1,650 (2,912) |
| Endorsements arrived | 45; 47; 52 (130; 134; 134) | 66; 71; 82 (222; 225; 236) | 1,724; 1,725; 1,727 (2,936) |
| Acknowledgements arrived | 73; 78; 88 (167; 172; 176) | 121; 129; 145 (233; 258; 277) | 1,783; 1,790; 1,795 (3,022) |
| Justifications arrived | 112; 127; 137 (208; 243; 254) | 199; 277; 296 (347; 514; 600) | 1,819; 1,839; 1,857 (3,136) |
| The second replica verified | 198 (368) | 294 (493) | 2,009 (3,296) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | | |
| Computing | 57 (89) | 32 (51) | 58 (48) |
| Sending | 106 (204) | 75 (200) | 418 (504) |
| On disk | 30 (95) | 14 (94) | 76 (137) |
| Waiting for a core or an event loop | 30 (65) | 11 (39) | 246 (302) |
| Waiting for timers | 12 (0) | 273 (323) | 282 (135) |
| Waiting for admission or other keys | 2 (5) | 6 (2) | 590 (2,582) |
| *The median machine's time, in percent: user; kernel; I/O wait; idle* | | | |
| Replicas | 18; 22; 3; 54 | 12; 17; 2; 60 | 44; 25; 3; 19 |
| Pool machines | 3; 5; 1; 89 | 2; 4; 1; 89 | 6; 7; 2; 82 |
| MB sent per key | 4.4 | 4.1 | 2.3 |
| Why the last were last | One dealer's sync before its justification: 59 ms more on one machine | Two pool machines' syncs (85 ms more), and a complaint window that starts late | Admission: the replicas are full |

With everyone honest and 256 outstanding, the cluster issued 165 keys a second, and 139 while it was traced. Replicas were 79% busy, at 5.0 ms per key on the leader and 7.4 on each follower.

### What follows

- **The replicas are busy while the pool idles.** So their work must shrink and move to workers. Faster operators alone would not raise this fleet's rate.
- **Sending is the largest part of an unloaded key,** not computing. An idle runner sends all dealings to all members, which is 2.4 MB, after 0.9 MB to the members that refused. On one machine those bytes looked free.
- **The tail is the slowest of 21 disks.** Each dealer syncs its limit of recipients before it justifies, and the key waits for all of them. Signed pads need no such sync.
- **The handover costs 40 ms,** from the last dealing to the first request for acknowledgements.
- **An idle replica uses 0.16 to 0.48 cores** of its two, mostly for the pool's heartbeats.

## With signed pads and workers

The question is now whether separate workers raise the rate toward 1,000 keys a second, and which role stops it.

This is ae27c15d, with 100 pool machines and 10 or 40 workers, all with two cores. The virtual machines' own system processes took 0.4 to 0.5 cores of a busy replica, and other guests 5 to 40% of a core, which left its process 0.85 cores. The limit of the rate is now 940 keys a second: the remaining 1.5 cores, at the 1.6 ms per key that the design allows a replica.

| | `accusation-flood`, 8 a second | `worst-delay`, 8 a second | `accusation-flood`, 512 outstanding |
|---|---|---|---|
| Keys traced | 152 | 110 | 516 |
| **Result; limit** | **p50 94, p99 796 ms; 29** | **p50 337, p99 404 ms; 304** | **342 a second; 940** |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | | |
| The session is assigned | 7 (71) | 6 (21) | 187 (2,999) |
| Dealings arrived | 12; 14; 19 (186; 291; 291) | 13; 37; 43 (36; 126; 130) | 194; 196; 219 (3,042) |
| Acknowledgements arrived | 28; 29; 35 (320; 321; 327) | 49; 50; 55 (105; 109; 128) | 226; 231; 251 (3,075) |
| Justifications arrived | 43; 46; 47 (471; 621; 624) | 90; 115; 222 (215; 401; 495) | 260; 263; 278 (3,096) |
| The draft is final | 74 (780) | 317 (384) | 431 (3,280) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | | |
| Computing | 17 (97) | 10 (31) | 40 (49) |
| Sending | 62 (335) | 44 (79) | 395 (555) |
| On disk | 6 (6) | 4 (3) | 38 (48) |
| Waiting for a core or an event loop | 7 (7) | 7 (7) | 141 (292) |
| Waiting for timers | 2 (360) | 255 (287) | 161 (525) |
| Waiting for admission or other keys | 0 (0) | 15 (0) | 298 (2,305) |
| *The median machine's time, in percent: user; kernel; I/O wait; idle* | | | |
| Replicas | 8; 20; 1; 56 | 13; 19; 1; 65 | 38; 34; 2; 10 |
| 40 workers | 2; 5; 0; 92 | 2; 5; 0; 92 | 19; 11; 0; 69 |
| Pool machines | 1; 4; 1; 93 | 1; 4; 0; 94 | 10; 12; 1; 75 |
| MB of the session's messages per key | 0.6 | 1.5 | 0.6 |
| Why the last were last | A slow worker: its session took 250 ms more, and another was replaced only after 360 ms | The faulty members' own delays | Admission: the replicas are full |

- **The rate grew elevenfold, and the replicas limit it again.** Ten workers gave 330 keys a second at 83% of their cores, and 40 gave 342 to 355. A replica sends 42 to 68 MB a second, and nearly half of its busy time is in the kernel.
- **`worst-delay` is now also the dearest behavior for replicas.** It saturated at 109 to 160 keys a second, with 6.2 ms per key on each.
- **A burst starts slowly.** The first 15 to 20 s gave 116 and 194 keys a second, while the limit rose and pads were exchanged.
- The traced window at saturation is short. It omits the requests that ended after it, so it understates the typical wait for admission.

## With fewer packets, and with larger replicas

Do fewer packets raise the rate of two-core replicas, and does the rest of the fleet reach 1,000 keys a second once the replicas have four cores?

This is 2317d390, on other machines of the same sizes, with 40 workers and `accusation-flood`. **Neither question has a yes.** Each column is one run.

| | Two cores, 8 a second | Two cores, 300 a second offered | Four cores, 768 outstanding |
|---|---|---|---|
| Keys traced | 124 | 1,225 | 8 |
| **Result; limit** | **p50 120, p99 241 ms; 29** | **265 a second; 940** | **411 a second, then 132; 2,190** |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | | |
| The session is assigned | 9 (24) | 181 (2,912) | 197 (2,577) |
| Dealings arrived | 15; 17; 27 (46; 60; 67) | 191; 199; 282 (2,969) | 202; 330; 801 (2,598) |
| Acknowledgements arrived | 36; 37; 46 (129; 151; 152) | 256; 261; 357 (3,135) | 302; 483; 1,068 (2,615) |
| Justifications arrived | 54; 58; 66 (164; 168; 168) | 348; 357; 415 (3,244) | 756; 849; 860 (2,629) |
| The draft is final | 93 (214) | 551 (3,367) | 1,462 (2,795) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | | |
| Computing | 21 (58) | 56 (76) | 36 (35) |
| Sending | 82 (165) | 317 (641) | 985 (1,415) |
| On disk | 6 (4) | 19 (25) | 1 (11) |
| Waiting for a core or an event loop | 9 (13) | 141 (368) | 184 (1,036) |
| Waiting for timers, admission or other keys | 3 (6) | 886 (2,649) | 1,446 (784) |
| *The median machine's time, in percent: user; kernel; I/O wait; idle* | | | |
| Replicas | 11; 24; 1; 56 | 35; 34; 2; 18 | 33; 29; 1; 24 |
| Workers | 2; 5; 0; 91 | 16; 11; 0; 67 | 25; 20; 0; 39 |
| Pool machines | 1; 4; 1; 92 | 10; 11; 1; 73 | 33; 21; 1; 17 |
| Why the last were last | One worker's computing, and one pool machine's links | Admission: the replicas are full | The leader's event loop, and overloaded members and witnesses |

- **Fewer packets show no gain.** The closed loop reached 237 keys a second, against 342 on the earlier machines. We did not run both builds on the same machines, so this may be a regression. The leader took 4.0 ms per key over the whole run, against 3.6.
- **With four cores, the cluster overloads itself.** The limit rose to 556 sessions. By the 34th second the leader had aborted 480 of 12,861, and the rate then fell to 132 a second, with a p99 of 14 s. Tracing began in that phase and adds load, but 7 to 10% of the seats were already left unqualified before it. The traced keys needed 90 acknowledgements instead of 32, and 752 KB of updates instead of 118. So a late honest member makes its session dearer, which makes more members late. We infer that loop from eight keys, and did not test it.
- Every key was issued and verified, and no history had a violation. Shares were not audited on the fleet.

## With workers that serve the pool

Workers now send the outcomes, the witnesses' pieces and the pads, and admission follows the certified keys. Do two-core replicas now carry 1,000 keys a second, does the rate hold, and which role limits it?

**They do not, and the rate follows the machines more than the build.** Each row is one run with `accusation-flood` and 1,024 outstanding creates, on a new cluster unless it says otherwise. Rows with one letter had the same machines.

| machines | build | keys a second | the busiest replica's ms per key | note |
|---|---|---|---|---|
| A: 65 workers, 150 for the pool | b1748104 | 148 | 4.7 | The limit stayed at 30 to 65. Replicas lost 10 to 27% to other guests, and computed four times as slowly as on one machine |
| B: 50, 100 | 62ea2f65 | 360 | 2.0 | Replicas were half idle, at a goal of 400 ms |
| B | The same with a fixed limit of 640 | 677 | 1.55 | The leader lost 35% to other guests |
| C: 60, 150 | 129ca8e5 | 255 | 2.9 | One follower lost 48%. Its stragglers kept the limit from rising |
| C | The same without the rules for overtaken sessions | 380 | 2.4 | |
| C | The same with a fixed limit of 500 | 560 | 2.0 | Replicas were full, at about 950 ms per key |
| D: 50, 100 | e5c595ce | 516 | 2.1 | |
| D | The same, with 600 outstanding and 5 s of tracing, on the same cluster | 471 | | |
| D | 614f4cf0, from before these changes | 343 | 2.7 | |
| D | e5c595ce, after 150 keys at a low rate | 364 | 2.2 | At least six pool machines lost 45 to 52% |

No session was aborted in any of these runs. So the collapse is gone, but on machines D the gain over 614f4cf0 is between 1.06 and 1.5 times. A fixed limit was not kept, because it protects no slower cluster.

This table is of e5c595ce on machines D. The limits are those of the section on workers.

| | `accusation-flood`, 8 a second | `worst-delay`, 8 a second | `accusation-flood`, 600 outstanding |
|---|---|---|---|
| Keys traced | 122 | 167 | 1,752 |
| **Result; limit** | **p50 126, p99 360 ms; 29** | **p50 351, p99 489 ms; 304** | **471 a second; 940** |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | | |
| A worker has the session | 9 (33) | 12 (49) | 215 (1,789) |
| Dealings arrived | 16; 20; 30 (55; 83; 123) | 20; 42; 48 (63; 166; 174) | 239; 244; 481 (1,899) |
| Acknowledgements arrived | 39; 43; 52 (151; 152; 152) | 57; 60; 65 (159; 313; 313) | 368; 385; 656 (2,047) |
| Justifications arrived | 55; 65; 77 (208; 250; 272) | 103; 123; 130 (255; 415; 504) | 453; 489; 806 (2,236) |
| The draft is final | 83 (296) | 321 (405) | 769 (2,237) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | | |
| Computing | 28 (56) | 14 (23) | 48 (27) |
| Sending | 74 (292) | 57 (123) | 209 (321) |
| On disk | 15 (19) | 6 (6) | 8 (5) |
| Waiting for a core or an event loop | 5 (4) | 8 (20) | 109 (158) |
| Waiting for timers, admission or other keys | 9 (1) | 265 (889) | 655 (2,080) |
| *The median machine's time, in percent: user; kernel; other guests; idle* | | | |
| Replicas | 9; 21; 15; 52 | 10; 21; 15; 49 | 38; 28; 4; 27 |
| Workers | 2; 6; 5; 87 | 2; 6; 3; 89 | 27; 15; 4; 55 |
| Pool machines | 2; 5; 4; 88 | 2; 4; 2; 91 | 15; 15; 4; 62 |
| Why the last were last | One worker's machine sent 180 ms later | One request waited 640 ms for a timer before its assignment | Admission, and one pool machine's links |

The first column is of a new pool, which still encrypts many justifications. Its latency is no better than at 2317d390, on other machines. A first attempt at it is omitted: our script replaced the cluster during the run, and the client reported the rollback.

### Failures and repair

The leader, a worker and a pool machine were killed under `accusation-flood`, and started again 25 s later. On machines D, a second replica was restarted too, probably because it was elected while our script looked for the leader.

| | C, at 260 a second, without the rules for overtaken sessions | D, at 360 a second, at e5c595ce |
|---|---|---|
| p99 before the kills | 0.9 s | 1.6 s |
| p99 in the phases after them | 1.3 to 1.6 s | 1.4 to 1.7 s |
| Slowest request after them | 2.0 s | 1.9 s |
| Slowest while the machines returned | 2.1 s | **6.9 s** |
| Shares audited; violations | 472,440; 0 | 596,657; 0 |
| Five operators retire, with ten flooding members in each reshare | 113 reshares a second | About 115; 530 keys remained when the run ended after 80 s |
| Slowest create before; during that repair | 103; 317 ms | 136; 636 ms |

Repair had 5 to 30 sessions open on machines C. Its pacing aims at a utilization of 76%, which the replicas' fixed cost per batch reaches at a low rate.

## The final fleet test

One machine cannot show whether two-core replicas reach 1,000 keys a second, whether returning replicas still delay requests, or whether repair now uses such a fleet's spare capacity. The same 157 machines answered each question three times, at b3f48875. [Scaling](../docs/scaling.md#with-workers) has the results.

- **The rate is 428, 678 and 548 keys a second.** The same build on the same machines varies by a factor of 1.6 within ten minutes. In the slowest run two replicas lost 18 and 30% to other guests, and the leader changed once. We did not run the previous build beside it, so the step from 364 and 516 is not shown to be a gain.
- **Returning replicas no longer delay requests:** 1.0 to 1.4 s instead of 6.9. Only one replica returned this time, where two had before.
- **The death of ten pool machines now causes the slowest requests.** The leader aborted 49 to 168 sessions in those runs. With ten flooding members, one more dead member exceeds the fault limit. Earlier runs killed one machine.
- **Repair rose from 115 to 346-412 reshares a second,** with the replicas at about 90%. Two changes landed together, the pacing and the shared packets of confirmations, so neither has a gain of its own on the fleet. Creates beside it take about 0.5 s instead of 0.08. Shares were audited before the repairs, and not after them.

| | `accusation-flood`, 8 a second | `worst-delay`, 8 a second | `accusation-flood`, 600 outstanding |
|---|---|---|---|
| Keys traced | 122 | 166 | 1,119 |
| **Result; limit** | **p50 105, p99 215 ms; 29** | **p50 353, p99 1,009 ms; 304** | **501 a second; 940** |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | | |
| A worker has the session | 13 (44) | 15 (54) | 208 (1,891) |
| Dealings arrived | 18; 21; 28 (49; 51; 66) | 21; 43; 50 (59; 93; 233) | 230; 236; 340 (2,030) |
| Acknowledgements arrived | 34; 37; 44 (61; 64; 106) | 54; 59; 66 (110; 116; 491) | 293; 305; 410 (2,095) |
| Justifications arrived | 45; 48; 53 (91; 95; 120) | 102; 136; 239 (524; 527; 946) | 326; 343; 469 (2,196) |
| The draft is final | 60 (132) | 313 (974) | 496 (2,207) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | | |
| Computing | 14 (24) | 16 (173) | 96 (46) |
| Sending | 75 (86) | 63 (439) | 167 (363) |
| On disk | 6 (10) | 15 (182) | 60 (18) |
| Waiting for a core or an event loop | 5 (8) | 9 (138) | 86 (152) |
| Waiting for timers, admission or other keys | 5 (88) | 249 (116) | 606 (1,952) |
| *The median machine's time, in percent: user; kernel; other guests; idle* | | | |
| Replicas | 7; 16; 10; 68 | 8; 22; 21; 43 | 30; 26; 10; 30 |
| Workers | 2; 5; 2; 91 | 2; 5; 2; 90 | 21; 14; 4; 58 |
| Pool machines | 1; 4; 2; 93 | 2; 5; 2; 90 | 11; 13; 2; 74 |
| Why the last were last | A timer on one replica, after the draft | One pool machine's links, disk and cores together. It lost 59% to other guests in the next run | Admission |

The first column is of a pool that had exchanged its pads, unlike in the previous table.

## `worst-cost` on one machine

All roles shared 32 cores, with 256 outstanding creates. Each column is one run, traced from its 20th second. Tracing costs about a quarter of the rate. The limit is 500 keys a second: 32 cores at the 63 ms of the least work.

| | 69e17184, three variants | After the speed work (cb9141bd), six variants |
|---|---|---|
| Keys traced | 1,022 | 857 |
| **Result while traced; without tracing; limit** | **102 a second; 140; 500** | **107 a second; see below; 500** |
| CPU ms per key while traced | 244 | 163 |
| *Half; 90%; all of the machines had finished, in ms, for the typical key (for the slowest 1%)* | | |
| The session is assigned | 2,280 (3,755) | 747 (4,272) |
| Dealings arrived | 2,285; 2,628; 2,631 (4,186) | 758; 923; 923 (4,506) |
| Acknowledgements arrived | 2,485; 2,492; 2,494 (4,039) | 865; 868; 872 (4,338) |
| Justifications arrived | 2,523; 2,640; 2,689 (4,313) | 879; 881; 881 (4,373) |
| The leader has the record | 2,727 (4,250) | 1,124 (4,596) |
| *The critical path, in mean ms, for the fastest 90% (for the slowest 1%)* | | |
| Computing | 17 (18) | 19 (11) |
| Sending | 89 (85) | 47 (25) |
| On disk | 9 (7) | 13 (8) |
| Waiting for a core or an event loop | 63 (89) | 44 (11) |
| Waiting for timers | 786 (1,651) | 743 (425) |
| Waiting for admission or other keys | 1,023 (2,839) | 691 (4,237) |
| The machine's time, in percent: user; kernel; I/O wait; idle | 59; 17; 4; 20 | 58; 16; 6; 21 |
| Per key: updates and their KB; acknowledgements; requests to the verifier; late headers | 98, 1,436; 130; 9.3; 67 | 79, 799; 55; 1.1; 0 |
| Why the last were last | Admission, and the runner's timers | Admission: the busiest tenant's queue |

The first column said that the machine was busy with work that the liars caused, and that admission left a fifth of it idle. So we [bounded that work](liars-work.md), and made the [arithmetic](flood-arithmetic.md), the [operators](operator-overhead.md) and the [replicas](record-copies.md) cheaper. The second shows that [admission](admission-goodput.md) still leaves as much idle in a new cluster. The timeline ends at the certified key, and omits the wait for the members' receipts.

[Performance](../docs/performance.md#throughput) has the untraced runs. The long ones are of 1fa6ba6a, which precedes the [last changes of admission](scenarios-after-speed.md), and the short ones and the bursts of 129b5490, which has them. With only the three earlier variants, three more short runs gave 164, 246 and 189 keys a second at 137, 105 and 122 ms, so a short run varies more with admission than with the variants. The baseline is dbe2ef61 with the adversary of ef2e3b1d.

- **The flood is at 1.26 to 1.35 times, and not 1.4.** It takes 73 ms per key on 26.6 busy cores, and this machine's utilization ends near 86%, which we have not traced. No remaining part of the arithmetic is [worth 1 ms](flood-arithmetic.md). With 256 outstanding creates that take 0.7 s, the closed loop itself also ends at about 370 a second.
- **`worst-cost` is at 1.87 to 2.8 times,** against harder variants. [What they still cause](liars-work.md#what-stands-in-the-way) is mostly work that a real victim or a restarted dealer needs too.

[fleet-limit](fleet-limit.md) has the later runs of the fleet.

## What stood in the way at b3f48875

1. **The replicas are the busiest role,** at 61 to 76% of their cores for 678 keys a second, besides up to 8% for other guests. Full replicas would give about 820. No part dominates:

   | share of the busy time, % | tunnel and kernel threads | links | Pebble | API | signatures | VRF | garbage collection | other |
   |---|---|---|---|---|---|---|---|---|
   | Leader | 22 | 19 | 13 | 10 | 9 | 6 | 6 | 15 |
   | Follower | 26 | 14 | 17 | 3 | 8 | 9 | 3 | 20 |

   The largest step left is a smaller record: it has 14 KB, is written four times, and the leader sends it four times. We tried [batching](light-leader.md), [fewer packets and the workers' duties](replica-traffic.md), and larger replicas.
2. **The last part of the rate costs the p99.** Batching adds about 120 ms, and a key waits for the slowest of its 21 honest members, its two workers and their replicas. Some pool machines lose half of their time to other guests, so the mean passes 660 ms before the replicas are full. Admission stops there.
3. **Sending dominates an unloaded key:** 63 to 75 ms, where its round trips need 10. Streaming to the verifier did not visibly change that.
4. **With silent members, timers are 231 of 354 ms.** [No overlap](serial-timers.md) that keeps the promises is known.
