# What limits the fleet

## Questions

On one machine, all roles share the cores and the links are loopback, so it cannot answer these:

1. What do the receipts for [stored shares](stored-shares.md) cost two-core replicas on a real network, beside dbe2ef61 on the same machines, and where does their time go now?
2. With cheaper replicas and another admission controller, does the fleet reach 1,000 keys a second, with a p99 of 1 s at 70% of that?
3. Do its history and shares stay correct when the leader, a worker and a failure domain fail at saturation, also after a repair?

The target is stated for the fleet of [docs/scaling.md](../docs/scaling.md#with-workers), so the runs use its 157 machines. Fewer workers or pool machines would be the limit themselves.

## Method

Every run had a new cluster, `accusation-flood` in every committee, 70% secp256k1 and 1,024 outstanding creates, unless it says otherwise. The rate is that of seconds 12 to 36. Rows with one letter had the same machines. The machines differ so much that only such rows are comparable.

## The receipts, and the first changes

| machines | build | keys a second | CPU ms per key on the five replicas | note |
|---|---|---|---|---|
| A | dbe2ef61 | 638 | 1.34 to 1.62 | A follower received 1,930 to 2,070 packets a second |
| A | 69e17184, with 2,048 outstanding | 636 | 1.33 to 1.66 | It received 2,380 to 2,730 |
| A | 69e17184, with its data on a loop device | 457 | 1.76 to 1.93 | Not comparable with the others |
| B | dbe2ef61 | 456 | 1.74 to 2.34 | One follower lost 34 to 49% to other guests in all four runs, and two replicas had slow processors |
| B | f088d801 | 491 | 1.30 to 2.17 | The earlier controller held the limit at 230 to 310 |
| B | The same with a first version of the goodput controller | 516 | 1.47 to 2.06, with a later phase at 70% | The limit needed 30 s to reach 350 |
| B | The same with a fixed limit of 900, and 2,048 outstanding | 645 | 1.25 to 1.73 | Replicas were 5 to 19% idle |

- **The receipts added a fifth to a replica's packets,** two a second from each operator. Operators now send them to a worker of each replica, which passes them on every 15 ms. In `bench-replicas`, a replica gets 54 such messages a second. We did not measure that change alone on the fleet.
- **They also held each request for up to 500 ms,** so a closed loop needed more outstanding requests. The interval before a batch with a new key is now at most 200 ms.
- **A high limit made the witnesses' assignments time out,** and their [fallback doubled the followers' traffic](bugs/slow-worker-keeps-its-assignments.md).
- `bench-replicas` had been broken since the receipts, at 15 MB per key and 49 keys a second. Its operators discard their outcomes, so each query made them ask again. Nothing runs it in CI.

### Where the receipts go

| option | result |
|---|---|
| Only to the leader, which tells the others | A compromised leader could then skip the wait for every client |
| Signed, with the operator's next poll, and forwarded by the follower that it polls | No packet of its own, but 1,500 verifications a second on each replica (computed), and a second path for an idle cluster |
| **To a worker of each replica** | Chosen. A replica already trusts its workers, and queries the members if one fails |

### The interval

These runs of the flood had 22 cores of a shared machine, one each.

| interval, ms | 500 | 250 | 125 |
|---|---|---|---|
| Closed loop of 256: keys a second; CPU ms per key | 183; 98 | 148; 119 | 120; 135 |
| Working off a backlog: the same | 161; 108 | | 166; 110 |

The rows contradict each other. In the first, 4 to 6 cores were idle, so we blamed the earlier controller's [low limit](cpu-per-operation.md#the-slow-runs-of-worst-cost), and did not confirm that. In the profiles of the second, only the share store's syncs grew clearly, from 2.8 to 3.9% of the operators' time. We chose 200 ms by those.

## The last runs

Machines C ran 65bdefe4 and dbe2ef61 alternately. The latter had [the cheaper adversary](operator-overhead.md) of ef2e3b1d too, which is no gain of the product. [Scaling](../docs/scaling.md#with-workers) has the results.

- **The rate is 1.4, 1.6 and 1.7 times that of the next run of dbe2ef61,** at 579, 471 and 399 keys a second. The machines became slower throughout, which favors the earlier run of each pair. Against the *previous* run of dbe2ef61, the ratios are 1.16 and 1.36. So the gain is about 1.4.
- **The p99 at 70% is no better,** and worse in two pairs, at about 1.5 times the load. The receipts and the [extended waits](extended-waits.md) both add to it. We did not trace it.
- **As many dealers are left out as before,** 0.16 to 0.28% of the seats. That figure includes the faulty members. On machines B, it was below 0.01% with both builds.
- **The run with power losses kept every key and share,** also after the repair. It had its data on a loop device, which had cost a quarter of the rate on machines A. So its 230 reshares a second are not comparable with the 346 to 412 of b3f48875, and dbe2ef61 did not repeat it. After the ten pool machines, the rate fell to 174, and the queue made requests wait for up to 20 s.

b3f48875 had also measured these, which we did not repeat: at 70% of the load, the slowest request after the same kills took 2.1 to 4.4 s; and 10 and 25 workers gave 238 and 549 keys a second.

## What stands in the way

1. **Admission follows the slowest machine.** In the third run, the rate had reached 664 a second when the leader counted 175 stalled runners in 8 s. The limit fell from 412 to 64, and the rate to 166, while four replicas were a third to a half idle. We did not find which machine caused that. A [replacement of the controller](admission-goodput.md) was no better overall.
2. **A starved follower still gets most of its share.** In that run it lost 47% to other guests, and ran 1,825 sessions where the others ran 2,177 to 2,387. A key needs two replicas, so more than a third wait for that one.
3. **The replicas would be full at about 700 a second** on such machines, as the fixed limit on machines B shows. They take 1.4 to 2.1 ms per key, where loopback gives [1.0 to 1.1](record-copies.md), and the tunnel takes another 0.35 to 0.55 cores. A follower still handles 3,300 to 4,300 packets a second. The record still has 14 KB, of which each follower sends a copy to its worker for the outcomes.
