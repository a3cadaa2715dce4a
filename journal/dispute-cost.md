# What a dispute costs

> **Superseded in part** by [one-deadline](one-deadline.md), [two-verifiers](two-verifiers.md), [disputed-key-arithmetic](disputed-key-arithmetic.md): the timers, the leader as sole verifier, the combination check and the bucket method.

## Problem

Ten silent or flooding members force a dispute in every session, without penalty. The target is 200,000 such keys an hour on 32 cores at a p99 under 1 s, and a p99 under 500 ms at 4,000 keys an hour. Commit 7f2d2ed met the second (401 ms silent, 361 ms flooding) and missed the first: 165,600 keys an hour at 1,133 ms and 422 ms of CPU per key with silent members, and 159,000 at 1,014 ms and 500 ms under a flood (one run each, AMD EPYC with AVX2 only).

In the profile of one silent session, 21 dealers spent 59% on creating and checking their justifications, and the leader 23% on verifying them. The timeline was a grace period (75 ms, and longer under load), then the complaint window (250 ms). The justification round already ran inside the window.

## Computation

`BenchmarkSession/*/silent=10` in `internal/session/dkg`: all roles on one thread, in ms. Best / worst of eight simultaneous runs on a busy AMD EPYC.

| commit | Ed25519 | secp256k1 |
|---|---|---|
| ff83456 | 219 / 273 | 582 / 730 |
| c8a6eac, with the changes below and those to the unanimous path | 183 / 258 | 478 / 647 |

- **One combination per member.** Earlier, commit e7945bd let members check a dispute's dealings in one random combination: 402 to 302 ms, measured on another day. It was [removed as unsafe](two-verifiers.md).
- **Batch verification** (eb3a290) saves the leader 12 ms on Ed25519 and 26 ms on secp256k1.
- **Bucket method for secp256k1** (59e7d9a): 5.2 to 4.3 ms for one proof's 189 points, and 39 to 16 ms for a batch's 1,200.
- **Pad tags from the dealer's shares** save 4 ms on Ed25519 (computed).
- **The cheaters' own time.** Flooding members removed the accused dealings before checking the rest singly, which was 11% of the operators' CPU time in one profile of the bench. Since 72ee651 they send the same accusations without that work. This changed the measurement, not the product.

What remains on Ed25519 is library arithmetic: proving 38%, the dealers' verification of their own proofs 24%, and the leader's 18%.

### On vector arithmetic

Our own [vector arithmetic](vector-arithmetic.md) was built and then removed (e36049b). The same benchmark, best of four alternating runs; differences under 15% are within the noise:

| step | Ed25519, AVX2 | secp256k1, AVX2 | Ed25519, AVX-512 | secp256k1, AVX-512 |
|---|---|---|---|---|
| e32c48b, batch calls | 230 | 273 | 105 | 124 |
| 3a5c2fb, a comb per recipient key | 181 | 235 | 62 | 76 |
| 92aec39, bucket method with one window per lane | 156 | 199 | 71 | 91 |
| cdbbbc4, shared doublings for the nonces | 139 | 178 | 79 | 80 |

With it, 32 cores with AVX2 issued 202,320 to 223,560 keys an hour under a flood (p99 917 to 1,094 ms), and 244,440 with silent members (776 ms).

### Batch verification

`BenchmarkVerifyJustifications`, 21 justifications, best of 15 runs in ms:

| batch size | 1 | 7 | 21 |
|---|---|---|---|
| Ed25519 | 51 | 38 | 37 |
| secp256k1 | 118 | 92 | 85 |

Seven keeps the gain and lets three cores work. We had expected more, but decoding and pad tags are half of the cost and do not combine.

A proof is valid exactly if one point E is the identity. The batch checks Σ μₖ·Eₖ, with 128-bit weights hashed from every statement and encoding. If some Eₖ is not the identity, at most one value of μₖ passes. Only the single equation ever convicts, so a batch cannot frame a dealer, and a dealer that makes a batch fail with an authentic proof is ejected.

A dealer now computes each pad tag from (c − f(i))·G rather than c·G − F(i). They are equal if f(i)·G = F(i), which its verification of its own encryption shows before it signs.

## Grace period

`bench`, 8 s on 12 shared cores, three alternating runs, with the AVX-512 arithmetic. Other load on the machine dominated the slow runs.

| variant | 10 silent: p50 / p99 in ms | honest at saturation: sessions disputed |
|---|---|---|
| The larger of 3q, twice q's upper bound and 75 ms | 888 / 3,262; 389 / 533; 1,062 / 3,415 | not run |
| The larger of q and 25 ms (two edits in `recordAnswer`) | 486 / 912; 320 / 399; 374 / 956 | 16%, 18%, 16% |
| **The first, but skipped while silence persists** (631ea88) | 391 / 541; 351 / 614; 438 / 1,186 | 0.06%, 0.05%, 0.14% |

A short grace period serves the attack and taxes every honest session. The chosen variant ends a phase once only as many answers are missing as each of the last 16 grace periods lacked, and lets the period run on beside the dispute to see whether that was right. In virtual time it saves exactly the grace period.

Liars can train it and then answer first, so that one dispute per coordinator starts without the slowest honest dealers. The leader asks those directly, and their complaint window is whole (`TestEarlyDisputeKeepsTheVictimsComplaintWindow`). Liars that let one session in 16 pass keep the grace period in force, and those that deal and then fall silent add the 100 ms extension.

## Result

Commit 8217464, one 10 s run each on the same kind of machine, 36 requests outstanding: 213,120 keys an hour at a p99 of 801 ms and 363 ms of CPU per key with silent members, and 189,000 at 988 ms and 400 ms under a flood. The flood misses the target by 5%. Of the options below, only dropping the dealers' own verification would clearly close that gap. [Hints and batch encoding](process-overhead.md) came later.

## Options not taken

| option | outcome |
|---|---|
| Serve members only the headers and the combination | Built. It cost victims an extra round trip, and was dropped |
| A justification timeout of 300 ms | Built. Honest dealers were excluded under load, so its floor is 1 s |
| No verification of one's own justification | Would save 24% of the computation. A prover's bug or a flipped bit would then eject an honest dealer for good |
| Cached tables of recipients' keys | At most 6% of the computation, for 12 MB in each of 300 operators (computed) |
| Uncompressed points | Decoding proofs is 12% of the computation on Ed25519, whose library takes no coordinates, and 5% on secp256k1 |
| A comb table for secp256k1 keys, and 4-bit windows for short multipliers | Built. The libraries' constant-time selection cost more than the additions that it saved: 6.9 to 7.7 ms for 110 products, and 122 to 161 µs for 31 short Ed25519 products |
| An implicit last chunk, by choosing Σ 2^(24j)·rⱼ = 0 | About 4% (computed), for a new format and a new argument |
| Followers verify justifications | The leader's share is 38 ms per Ed25519 dispute and 92 ms on secp256k1, or 4% and 10% of one core at 4,000 keys an hour. It alone fills a 2-core leader at 190,000 and 78,000 disputes an hour (computed) |
