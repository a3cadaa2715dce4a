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

The runner has already validated them. A single budget for what it then forwards would have let one member that never responds displace an absent victim's dealings, so the budget is per member.

