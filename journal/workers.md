# One path, on workers

## Problem

A coordinator tried for a unanimous key, and handed the session to a replica when a member failed. With ten faulty
members that happened every time, so the main job paid for both paths: the replica validated every dealing again, and
the members answered a second round. Five two-core replicas ran and verified all of those disputes, which capped a fleet
at 70 keys a second whatever the size of the pool.

## One round for every key

| option | honest session | with a faulty member |
|---|---|---|
| Keep the joint proposal, and let the same node continue | 4 messages per member | Still a second round, because an endorsement says nothing about single dealings |
| Send every member all bodies | 60 KB and 31 share checks per member | No second round |
| **Send the headers; the member signs a combination of its pads** | 4 messages per member, and no joint-share check | The same acknowledgement counts. Only a member with a wrong or missing answer gets bodies |

Busy disputes already used the third, and both verifiers already compared the combinations of a unanimous key
([endorsement-basis](endorsement-basis.md)). So the joint proposal, its check, refusals, the archive of refused dealings,
the handover, speculation and reservations were deleted.

A unanimous record keeps its format, and from version 6 its endorsements are those acknowledgements. No member signs the
sums any more. That loses nothing against two replicas, which could always record a disputed key with any sums.

## Replica and worker

The runner and the verifier hold no secret. A worker sends its replica the record without the offset, and the replica
adds that and signs. Signatures travel between replicas, and the runner only learns that its draft is signed. So no
worker can see a public key before it has fixed the dealers.

Changes to the design:

- **The leader assigns a replica, not a worker.** It has no link to other replicas' workers to judge, and its state
  does not grow with them. A replica replaces its own lost worker without asking.
- **The runner chooses the verifier,** because it sees that one stall.
- **The list of workers is not signed separately.** It travels only on the replica's own authenticated link, and its
  age counts from its arrival. A signature would allow relaying, and then replay. Instead the *worker* signs its
  replica: otherwise a lying replica could list another's workers, and operators would refuse their approvals.
- **Lists are pushed,** a hundredth of the operators every 100 ms. Fetching on demand costs the first session after a
  pause a round trip. A cluster without separate workers sends nothing.
- **Workers are files** in a directory of the replica. A ledger record would need the administrators' quorum for what
  is one owner's capacity.
- **A worker has no ledger.** It gets the open sessions' indices at most every 10 ms, as a whole state, because the
  verifier's allowance needs them.
- **Readiness tolerates a third of the operators** after 5 s. With a fixed 95%, faulty operators could have sent all
  sessions back to the embedded workers by refusing to dial.

The price: two workers of different replicas can record an invalid key. The simulation showed it twice by accident,
when its cheating runner also altered the drafts that it verified, and when a mutating worker met another lying replica.
It also found that a replica could withhold an authority change from its own workers; now every replica tells them.

## The search, again

`TestSearch -strategy-count 80`, in virtual time with the assumed durations of [worst-delay](worst-delay.md). Each cell
is the slowest session in ms, and the sum of excluded honest dealers.

| | first version | with both changes |
|---|---|---|
| 1 ms links | 310; 8 | 310; 0 |
| One honest member 40 ms slow | 430; 0 | 310; 0 |
| Changing strategies | 320; 3 | 320; 0 |
| Changing strategies, busy | 442; 10 | 442; 0 |
| One slow member, busy | 916; 0 | 916; 0 |
| 82 ms round trips | 1,018; 0 | 1,018; 0 |

1. With ten silent members, the t-th answer to the headers is that of the slowest honest one. Its grace period came
   before the bodies, and so before the complaint windows. An idle runner now sends them after three times the delay of
   most members.
2. Colluders that dealt late and then accepted everything made 30 dealers justify. The size limit dropped dealers by
   index, and now drops former recipients first. The first fix let one dealer name honest members as its recipients,
   and an existing test caught it.

The rest of the 310 ms is the grace period of 25 ms and the complaint window of 250 ms.

## Real processes

`bench --curve mixed --faulty-per-committee 10` with 300 operators and embedded workers, on 32 otherwise idle vCPUs.
Each cell is the range of three alternating runs. The later commit also has an hour of other work on pads, operators and
admission, so the difference is not this change's alone.

| | 2b977f75, before | c44e8bdb |
|---|---|---|
| `flood`, `--concurrency 128`, 6 s after 6 s: keys an hour | 311,000-452,000 | 609,000-680,000 |
| CPU per key, ms | 212-300 | 141-151 |
| `worst-delay`, 10 keys a second, 15 s after 2 s: p50, ms | 314-319 | 302-303 |
| p99, which is the second slowest of 150 keys, ms | 435-459 | **465-593** |

**That p99 misses the target of 330 ms, and is no better than before.** The search's 310 ms assumes its computation.
These runs were not traced. One suspect is the new pool: a key cost 700 ms of CPU, five times as much as under `flood`,
and pair keys and pads are still being made at that age. A traced run of several minutes would tell. On the fleet below,
after its bursts, 110 keys at 7 a second had a p50 of 337 ms and a p99 of 404 ms, before the two grace periods were
shared.

## What the first fleet showed

Five two-core replicas, 40 workers and 100 pool machines, with ten flooding members per committee. The replicas were the
limit, at 350 keys a second. Three findings belong here:

- **Every disputed draft was signed twice** by the verifier's replica: once when the runner sent it ahead, and once when
  it asked. That was 3.1 records and offsets per key in place of 2. The runner no longer repeats a prepared draft.
- **The leader's workers ran 40% of the sessions,** because their round trip is zero. They now rank like the farthest
  healthy follower once more than eight sessions are open.
- **One worker on a machine with 50% steal** set the p99 at 8 keys a second to 800 ms, beside a median of 94. Fewest
  unfinished sessions says nothing when all have none. A replica now compares its workers' peak delays. A mean would
  hide a worker that is only sometimes slow, and sessions alone would miss one that only verifies.

Not done: the verifier could check the runner's 21 combined commitments under secret 48-bit weights, instead of
computing them. The combination is 26% of a worker's time under `flood`, and counting additions suggests that this saves
a quarter of that, on secp256k1 only.
