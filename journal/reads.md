# Linearizable reads

## Problem

The target is 20,000 reads a second at a p99 under 20 ms, beside the main load. At ff83456 the SDK sent every read to the leader as its own HTTP/2 request, at 0.35 ms of referee CPU each. Leases are excluded: a paused leader would serve stale reads.

## Options

20,000 reads a second beside one create at a time, with 40 operators, on 12 cores of a machine at a load average of 80 to 140. Each row is e2e1fef with one edit, in three alternating rounds. CPU includes about 30 keys a second.

| variant | referee cores, all five | leader | read p50, ms |
|---|---|---|---|
| single requests to the leader | no create finished in 10 s | | |
| single requests spread over the followers | did not keep up | | 18,600 to 29,100 |
| SDK batches of 2 ms to the followers, a heartbeat round per ReadIndex | 3.1, 3.9, 4.3 | 0.9, 1.4, 1.5 | 5.7, 5.7, 10.6 |
| the same with at most one round per 2 ms (chosen) | 2.8, 3.1, 3.5 | 0.7, 0.8, 0.9 | 7.3, 7.4, 11.8 |

**Wrong guess.** Spreading alone was expected to suffice. It did not, and the referees used under 2.4 cores while the reads queued, so the limit was outside them. In a batch, a read takes about 0.02 ms of the API server, a third of it the vault's row.

Raft broadcasts a heartbeat for each ReadIndex request, but a response confirms all earlier requests, so the leader sends each follower only the latest. That costs 1.6 ms of latency and saves up to 0.6 cores on a machine that may have two.

A read joins only a batch that has not been sent, so its barrier starts after the call. A client with at most four concurrent reads still sends them singly to the leader, which saves the delay and a round trip. Clients without the SDK must call `GetKeys` to get the saving.

## Result

`bench --reads-per-second 20000` on 32 Zen 3 cores with 300 operators, one run each, with 5 to 7% steal time:

| concurrent creates | commit | keys an hour | read p50, ms | read p99, ms |
|---|---|---|---|---|
| 128 | ff83456 | 260,640 | 311 | 4,830 |
| 128 | 8217464 | 1,317,960 | 14.6 | 73.8 |
| 8 | ff83456 | 116,640 | 21.1 | 624 |
| 8 | 8217464 | 672,480 | 8.4 | 24.7 |

The rate is met and the p99 is missed. A read crosses six process boundaries, and on one machine each competes with 300 operators for a processor. That is the likely cause; it has not been confirmed on separate machines.

The load generator also distorted the figure. It spent 27% of its CPU on a JSON fingerprint of each key, and copied its history under a lock. The saturated p99 was 202 ms in a run before both were fixed.

## Credentials

At an 80 ms round trip, a create with an unknown committee member took two more round trips for `GetCredentials`. A client with a cold cache now asks for the credentials with the certificate (0ec4f61). The median of 32 creates with 60 operators fell from 674 to 537 ms.

## The pin

A request's pin first carried only a size, and the client checked the proof in the response. That is too late for a create: a restored ledger that had regrown past the pin had already issued a second key. The pin now carries the root hash, which the replica checks first (ac27cd0).

## Separate machines, with certified checkpoints

20,000 reads a second, one run each. All miss the p99 of 20 ms.

| replicas | creates a second | variant | p50, ms | p99, ms |
|---|---|---|---|---|
| 2 cores | 300 | before certificate hints | 64 | 188 |
| 2 cores | 300 | with them (the first run had 25% steal time) | 84, 35 | 280, 124 |
| 2 cores | 300 | six threads | 63 | 211 |
| 2 cores | 300 | 5 ms batches, and one verification per core | 54 | 188 |
| 8 cores | 600 | d7a1b43 | 18 | 40 |

Small followers were 70 to 85% busy. A read also waits for the event loops that its barrier passes, and then for the certification of its view, which takes a sync and a round trip. We did not measure those parts separately.

## Older certified checkpoints

bf8b09b still reads behind the barrier, but accepts any certified checkpoint that covers the returned keys and the pin. Alternating runs on 2-core replicas:

| load | variant | read p50, ms | read p99, ms |
|---|---|---|---|
| 20,000 reads and 250 creates a second | whole view (the first run had cold memory) | 60, 35 | 389, 109 |
| | older checkpoint (the third run was profiled) | 50, 53, 37 | 190, 166, 125 |
| 2,000 reads and 30 creates a second, 80 ms round trips | whole view | 293 | 345 |
| | older checkpoint | 258 | 316 |

**Wrong guess.** Certification is not what delays reads on a local network. The followers were 75 to 85% busy, with about a third of their time in the kernel. In the replicas' profiles `GetKeys` takes 11%, vault lookups in the store as much, and the verification of new keys 23%. Reads probably queue for a processor behind those verifications.

f1354c3 removes the change: one pair of wide-area runs does not justify a new meaning for `LedgerProof.checkpoint`. Not tried: a cache of vault hashes (at most 7% of the CPU), and priority for reads over verifications.

## The roofline

A linearizable read needs the client's round trip and one among the replicas: 4 ms where a round trip takes 2 ms. The SDK's batch adds up to 2 ms. `BenchmarkReadBarrierLatency` measures a follower's barrier in virtual time, with that round trip and 400 barriers a second on each follower:

| barrier | p50, ms | p99, ms | messages per barrier |
|---|---|---|---|
| ReadIndex | 8.3 | 11.9 | 3.4 |
| Leader and witness (chosen) | 2.4 | 4.0 | 3.5 |

With ReadIndex, the protocol alone took 16 of the target's 20 ms, before any queueing or certification. It now takes 8.

The wait for the ledger size that two peers have signed was suspected too. **Wrong guess:** it is a comparison after the barrier, and never waits.

## A barrier of one round trip

ReadIndex passes the leader twice, and waits for a round of heartbeats. A follower now asks the leader for its commit index and another follower for its term, at once. If both answer in the follower's own term, three replicas were in that term after the read began, so no later leader had committed anything before it. The leader answers with an index only once it has applied an entry of its term. No clock is involved.

One lying replica gains nothing. As the leader it could already return an old index, which the sizes that two peers have signed expose. As a witness it could already answer a deposed leader's heartbeat. Fences and rejoining apply as to every Raft message.

Asking all three witnesses would take twice the messages. So they take turns while requests are less than 20 ms apart, and the next request replaces a slow one. The last read of such a series can wait 200 ms for a retransmission if its witness has just failed.

ReadIndex remains for the leader's own reads, and for every retransmission. A replica of protocol version 3 drops the queries without a log line, so a mixed cluster needs no negotiation.

## Less work per read

- **Older checkpoints are back** for reads of single vaults. The checkpoint covers the pin and each record that the response shows, and the content still comes from behind the barrier. A lying replica could always present an old checkpoint, so the client loses no guarantee. Its own gain was not measured again.
- **Issued vaults are cached by owner.** A write to a vault's rows invalidates it before the commit. In one pair of profiles of 180,000 reads, `GetKeys` took 0.77 to 1.13 s per follower before, and 0.16 to 0.33 s after.

## Whole clusters on a shared machine

Replicas pinned to two cores each, 100 operators, 150 creates and 20,000 reads a second for 5 s, on loopback. Other work on the machine moved the figures more than any change did, so **they show no gain in the p99**, and all miss the target.

| variant | p50, ms | p99, ms |
|---|---|---|
| 91845c8 | 7.5; 7.6 | 28; 65 |
| ebb87ce, with all of the above | 4.2; 7.6 | 50; 40 |
| The same, and one batch of certificates at a time (not kept) | 8.4; 3.9 | 88; 58 |

An earlier series included the warm-up, with one run each. Its p99 was 197 ms at 91845c8, 107 with the two changes of the last section, 45 if one goroutine ran all offloaded work, and 79 if two threads with a lower priority did. Go polls the network only when a thread is idle or every 10 ms, so two verifications can delay every hop of a read on a 2-core replica. Reserving a thread is the next step, but one worker would halve the saturated rate, and these runs cannot judge a rule that adapts.
