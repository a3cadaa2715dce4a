# A replica's bytes and packets per key

## Problem

On two-core machines, the five replicas stopped the fleet at 240 to 350 keys a second while [40 workers and the pool idled](where-the-time-goes.md). Half of their busy time was in the kernel. A packet cost about 60 µs in either direction, and a megabyte 2.1 ms to send. For 1,000 keys a second, a replica must stay near 1 ms per key, which allows about 40 KB per key and 3,000 packets a second.

We counted each replica's messages by type, in `bench-replicas --disputed` with 300 operators at 590 keys a second. Messages to one peer within 0.5 ms counted as one packet.

| a follower's traffic | packets a second | KB per key |
|---|---|---|
| Witnesses' acknowledgements, pieces and proofs | 5,630 | 27 |
| Witnessed prefixes and checkpoint signatures | 480 | |
| Outcome batches and audits | 430 | 122 |
| Sessions' messages and states, with its workers and other replicas | 1,300 | 12 |
| Raft | 370 | 15 |
| **All** | **8,500** | |

Real sessions add the pads, which took 15% of the one follower that relayed them on the fleet, and the audits of unused dealings.

## Decisions

### Batch by the rate, not by the load

The leader proposed 78 segments a second in that run, because no node reported a lack of idle cores. On the fleet the load signal also dropped out at saturation. Every replica knows the rate of sessions from its own commits, and that rate says what a batch saves. So it now sets the interval of segments and of Raft batches, and how long a session's messages wait for each other. Nothing waits below 20 sessions a second.

### Outcomes: one worker mirrors the last seconds

| option | a follower sends per key | why not |
|---|---|---|
| The runner pushes the record, and the replica adds the offset, the index and a proof | 1 KB | 31 more messages per key for the pool, and a second way to receive a share. The cursor, absent members, aborts and lost runners still need a stream from a replica, so its work per operator stays |
| A leaf that hashes the proofs separately | 64 KB (computed) | Both checkers change, and the packets stay |
| Each of eight workers gets the outcomes of its own operators | 100 KB (computed) | A committee meets the operators of five of them |
| **One worker gets every outcome, and serves the follower's streams** | 20 KB | Chosen |

The operator's protocol is unchanged: the same request, batch, proofs and audit, with another peer. The worker needs only the leaf hashes and the frontier at the start of its window. It refers everything else to its replica, so catching up, idle polls and the embedded deployment use one server as before. Audits stay on the replicas, so that a worker never checks a worker. They now cover 512 outcomes instead of 32, or 10 s as before.

The price is one worker that sends 110 KB per key. That is why it takes no sessions if its replica has six.

### Witnesses: two followers encode, and a worker carries the rest

Two signers are the minimum, because a witness can check its piece only against a root that a correct replica has computed. A replica does not have to recompute a segment in order to count it, though: a correct signer had a ledger with the same end. So the leader assigns a range without reading it, and only two followers encode.

| option | why not |
|---|---|
| The worker counts unsigned acknowledgements for its replica | One worker and one other replica could then certify what no witness holds |
| Workers compute the root that their replicas sign | Two workers could have undecodable pieces witnessed. It also saves only 0.05 ms |
| A MAC for each replica in each acknowledgement | It needs keys for each link. Verifying 37 signatures ten times a second is about 1% of a core |
| Pieces only for W + f witnesses | A quarter fewer bytes, but a smaller margin for a restore |
| The leader signs, and one follower recomputes while the others only count | The leader keeps encoding, and a follower must accept a chain of headers that it has not checked |

Proposals remain for low rates and as the fallback. They need one hop less, and survive any faulty follower without a timeout. To the followers, a certificate looks like an earlier leader's segment, so the existing realignment handles the changes between the two. The abstract model already let any segment reach any witness at any time, and gained one rule: a certificate must be of the replica's own term and ledger.

Across sites, an assignment takes about one and a half round trips more than a proposal (computed).

### Pads: the leader's worker relays

One relay lets a recipient sign all dealers' batches together, and the leader's workers have no other duty. Only a replica's observation still makes a recipient offline. A dealer waits 3.75 s for the worker instead of 2 s, so a recipient that stays within its 3 s gives the replicas no work.

### Unused dealings: the runner's worker asks first

The runner validates them, and the replica [compares their headers](duties-review.md) with the ledger. A single budget for what it then forwards would have let one member that never responds displace an absent victim's dealings, so the budget is per member.


### The leader's workers only verify

From 400 sessions a second, the leader assigns its own workers no sessions. That lowered its messages per key from 12.7 to 10.2, and its writes from 3.1 to 2.6 (one run each, 100 operators). From 100 a second, workers also get four states a second instead of up to 100, and send five reports instead of ten.

### A duty follows utilization

On the fleet, the busiest worker sent 77 MB a second, and one lost 48% of its time to other guests. So segments got a worker of their own, and duties leave an overloaded worker. The delay of a worker's reports was the other candidate for a signal, but one pause would then move a duty, and each move sends the follower's operators to the follower for a second. Only tests and the simulation have exercised this.

## Result

`bench-replicas --disputed --pin` ran with 300 operators and ten workers at 600 keys a second, three times per row. Each row after the second turns off one change. Other guests disturbed that machine so much that only the counts are comparable: a follower took 1.59 to 3.40 ms of CPU time per key before, and 1.55 to 1.94 after.

| per key | a follower's KB | its messages | its writes | the leader's writes |
|---|---|---|---|---|
| Before | 140 to 144 | 9.2 to 16 | 2.2 to 4.4 | 2.4 to 4.1 |
| **After** | **29** | **4.5 to 4.8** | **0.8** | **1.8 to 2.0** |
| Outcomes from the follower | 120 to 125 | | | |
| Proposals instead of assignments | 48 to 50 | 5.3 to 6.1 | 1.0 to 1.3 | |
| Segments without the longer interval | 29 | 5.8 to 6.9 | 1.3 to 1.6 | |
| Sessions' messages without a delay | 28 | 4.6 to 5.4 | 1.1 to 1.5 | 2.1 to 2.6 |
| Raft without the longer interval | 28 | 4.7 to 5.5 | 0.8 to 1.1 | |

The last row shows little, because the saturated leader used its interval for a busy cluster anyway. The leader sends 67 to 69 KB per key, which **misses** the aim of 40.

On the fleet at 62ea2f65, with 50 workers and a fixed admission limit of 640, one run of `accusation-flood` gave 677 keys a second. A replica took 1.35 to 1.55 ms per key, against 3.6 to 4.0 for the leader before. Followers sent 26 KB per key in about 3,700 packets a second. No assignment failed.

The intervals cost latency: from 150 sessions a second, a key takes 110 to 120 ms longer. A given rate thus needs more open sessions.

## What remains

| limit | detail |
|---|---|
| The leader sends each record four times | 56 of its 67 KB per key. On the fleet, the tunnel and the kernel's threads took a quarter of its busy samples. The record is still 14 KB, and takes 68 KB of disk writes |
| Public-key operations | In the leader's profile, the draw's proof takes 12%, checking the record 13%, and adding the offset and signing 9% |
| Embedded workers | They gain only the intervals and the rarer audits |
| Faulty members | A recipient that answers only replicas, or a late dealer, still causes replicas some work, within its credit or budget. Unused dealings beyond a member's budget are not audited |

| not built | gain on the leader (computed) | why not |
|---|---|---|
| Raft leaves the record out for the two followers that have signed it ([since built](record-copies.md)) | 28 KB per key, about 5% of its CPU time | A follower must rebuild an entry before Raft may see it, and needs a fallback when it cannot. |
| Half-aggregated signatures | About 6% | Evidence needs the single signatures |
| Tags of 8 bytes for pads | Fewer bytes per record | Too short to be secure |
| Our own verification of the draw's proof | About 4% | More curve arithmetic to maintain |
