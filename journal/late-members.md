# Late members, redraws and hedges

## Problem

On separate machines, an overloaded pool fell from 411 to 132 keys a second. Its traced keys had 90 acknowledgements instead of 32, and 7 to 10% of the seats were unqualified ([where-the-time-goes](where-the-time-goes.md)). We suspected a loop: a late honest member makes its session dearer, which makes more members late.

`go test ./internal/testbed/adversary -run TestMeasureLateMembers -v -late-session-count 24` shows the first half of that loop in virtual time. Each operator is late in a session with a fixed probability, by 30 to 600 ms per answer. The causes were:

1. Each late dealing went to all members within 20 ms, and each of them signed again.
2. A late member got all bodies, 78 KB, although beside ten flooders it cannot be a recipient.
3. Every request to justify repeated the descriptor, 3.3 KB.
4. Ten flooders qualify without a justification, so at the deadline t dealers were ready without the late honest ones.
5. After 1.2 s the leader gave the session to a second runner, which asked the same slow member again.

## Each change

Means per session, for ten flooders, a busy runner, and 30% of the operators late. Without late members, a session has 31 acknowledgements and no bodies.

| with | acknowledgements | bodies | KB of updates | excluded, of 504 | median, ms |
|---|---|---|---|---|---|
| 614f4cf0 | 233 | 374 | 2,222 | 43 | 1,512 |
| One batch of late dealings, bodies only for possible recipients, and the wait for t cooperative dealers | 63 | 213 | 891 | 0 | 1,684 |
| And the wait for needed dealings, and no repeated descriptor | 40 | 64 | 310 | 0 | 1,684 |
| And [earlier requests](serial-timers.md#earlier-requests) and the hedges below | 44 | 67 | 332 | 0 | 1,586 |
| And samples of 0 where the wait gained nothing | 39 | 49 | 274 | 0 | 1,558 |

The descriptor alone is 199 against 131 KB without late members. With 10% late, the first and last rows are 111 and 39 acknowledgements, and 1,039 and 218 KB.

- **One batch.** A member's dealing precedes its acknowledgement on the same link. So once t members have accepted the first dealings, the runner holds the dealing of every member that it needs, and serving any earlier gains nothing.
- **Needed dealings.** Flooders deal at once, so the t-th dealing is that of the 11th honest member, and the grace period derived from it. The runner now also samples the t-th dealing of the members that turn out to cooperate. Faulty members cannot raise that beyond the slowest honest one. A sample counts as 0 if the ordinary grace period sufficed, because the longer wait otherwise only served silent members.
- **t cooperative dealers.** The honest dealers alone are t, so waiting for that many gives faulty members nothing that silence does not give them. **The price is latency:** with 10% late, the median rose from 601 to 1,426 ms, because the slowest honest dealer used to be left out. Earlier requests brought it to 1,038.
- **The size limit** counted signed pads like encryptions, and dropped dealers from keys that were far below it. It now counts their bytes. Our first version made 20 encryptions and one receipt of pads exceed the limit, which t dealers must never do.

With nobody faulty, a late member is a recipient like a faulty one, and still costs its dispute: 159 acknowledgements became 97, and 1,649 KB became 1,095. With the [shorter sum of allowances](serial-timers.md), 161 of those 744 dealers were left out instead of 127, and 61 instead of 59 with 10% late. On real processes with one faulty member per committee and saturated cores, at most 0.025% were, against 0.04 and 0.16% before (50 operators, one run each of `worst-delay` and the flood). Waiting for it instead would let faulty members choose the wait.

If no dealing follows the t-th, the others get the bodies at once, as before. That is how silence looks, and waiting would start their windows a round later.

An idle runner still sends stragglers the bodies early, because that starts the complaint windows. The cluster's load can miss one slow machine, so a runner with more than 16 sessions saves work too.

On 155 two-core machines at 677 flooded keys a second, a traced key then had 31.2 acknowledgements and 136 KB of updates, and no session was aborted. The pool was two thirds idle in that run, so it does not show the loop under overload.

## Redraws

Ten silent members and a lost failure domain leave fewer than t. The leader drew again only beside members that *refused*, so such a request waited for three runners to give up: 11 s.

No observation tells ten silent members and one lost one from ten lost members and one slow one, except time. So a member now counts once a request has been open for 1.6 s. Ten faulty members get another draw whenever an honest member is that slow and one of them goes offline, so the time is as long as the target of 3 s allows. Our first choice of 2 s left only 0.2 s of that. Beside members that have refused, the runner no longer waits at all once it learns who is offline.

Under a flood there was a second case. If an honest dealer was lost after its acknowledgement, t dealers qualified, but the time for proofs never started, and the key waited for the abort timer. A runner now knows the offline dealers.

The slowest create in seconds, with 100 operators and 5 workers at 12 keys a second, when the leader, a worker and a tenth of the pool are lost at one instant. One run each, on shared cores. A new leader waits 1.5 s for the heartbeats of partitioned operators.

| ten per committee | fault | first version | without the timer beside refusals | and 1.6 s instead of 2 |
|---|---|---|---|---|
| `accusation-flood` | killed | 1.0 | 0.2 | |
| `accusation-flood` | partitioned | 2.5 | 2.3 | |
| `selectively-silent` | killed | 2.4 | 2.5 | 2.2 |
| `worst-delay` | killed | 2.6 | 2.8 | 2.5 |
| `worst-delay` | partitioned | | | 2.6 |

## Hedges

A runner that reported progress was replaced after eight timeouts. That was too late and too early at once. In a busy cluster, two censoring runners cost 11 s. Beside one slow machine in a cluster that was not busy, every affected session got a second runner after 1.2 s and a third after 3.6 s.

The leader cannot tell those cases apart, so it now hedges early but rations that: four sessions plus a sixteenth of the open ones. Two censoring runners cost under 3 s in virtual time, the slowest of 182 real keys beside three cheating ones took 3.1 s, and of 16 sessions with one slow member at most 5 are hedged.

## Honest dealers that are left out

A temporary log line recorded each dealer that a key omitted, with 3 of 100 operators flooding, on cores that other work saturated too. It had 62 lines in 18 s. Of the 31 that we read:

- 14 had justified in time, but the size limit left them out. The pool was new, so their justifications were probably encryptions.
- 17 were late with a dealing, an acknowledgement or a justification, mostly by 150 to 300 ms after the typical member. Twelve of those sessions had started while the cluster counted as idle, between two waves of work, and so had the short timers.

A runner cannot tell such a dealer from a silent one. To wait for it, every key with a silent member would have to wait as long, so we changed no timer. `TestKnownIssueLateHonestDealerIsLeftOut` shows the second case in virtual time.

## Not built

| option | reason |
|---|---|
| Serve late dealings by their headers too | Both workers would compute a second combination, which costs more than three bodies for every member |
| Ask for justifications only half a window after the bodies | It saves them only for members that are 75 to 200 ms late, and adds that time to the wait for a withheld proof |
| Remember which operators are often late, and wait for those | Faulty members can earn the same history |
| More than f recipients with signed pads, so that no key needs its slowest honest member | Beside ten silent members, that member is also one of exactly t dealers |

## A pool on 8 cores

`slowness-70-percent` left out 0.56% of the honest dealers in its last phase. We ran it six times with phases of 8, 1 and 13 s instead of 15, 2 and 40. The new pool was saturated by its first pair keys, and enough members were late that it exchanged pads with everyone: about 550,000 in 9 to 12 s. It issued 31 to 44 keys a second meanwhile.

| runner's waits | left out while saturated, % | at 70% of that rate |
|---|---|---|
| As today | 0.70; 1.14; 0.98 | 0; 0; 0 |
| Always those of a busy cluster | 1.32; 0.82; 0.64 | 0; 0; 0 |

The short first phase understates the capacity, so these runs neither reproduce the miss nor show a gain of the longer waits, which we did not keep. The cause at the full rate is not traced.
