# Threshold ECDSA that survives ten liars

[docs/ecdsa-protocol.md](../docs/ecdsa-protocol.md) specifies the result. [ecdsa-vaults](ecdsa-vaults.md) covers the kind of key and the API. [ecdsa-cost](ecdsa-cost.md) and [ecdsa-setups](ecdsa-setups.md) have since replaced the base OTs, the pads' hash, and much of how setups are created and signers chosen.

## The problem

A signature needs 21 of 31 holders, must complete although ten lie, and must eject a liar on evidence that an outsider can check. Most ECDSA protocols abort without naming anybody.

A prototype compared these on two 2.1 GHz cores. "Read" figures are the authors' own, on other hardware.

| protocol | cost at 21 signers | names a cheater |
|---|---|---|
| DKLs23 with public messages, as built | 0.77 s in total with cached setups, 11 s without (measured) | yes |
| DKLs23 of Silence Labs | 4.0 s in total (read at 15 signers, extrapolated) | no |
| cb-mpc's DKLs | 6.5 to 6.8 s and 107 MB, without OT precomputation (measured) | no |
| cb-mpc's HLNR | 56 s and 52 MB (measured) | no |
| Trout++ | 1.1 s per member, or 12.8 s in constant time (read, interpolated) | yes, with a proof |

Trout++ is the fallback if an audit rejects this composition.

## Why the deviations should be safe

This is an argument, not a proof. It assumes an ideal VOLE and random oracles. Given one signature, a simulator draws y_i and opens R_i = (r·λ_i·F(i) − y_i·G)/s for every honest signer but one, which completes R. It can then compute each w_i − s·u_i without honest shares, for any χ and ψ. It never rewinds, so aborts and concurrency yield only more signatures of authorized digests. In the prototype, its algebra held in 100 cases with 0 to 20 liars. Nothing covers the reuse of setups except the rule that no peer fails a check twice.

The parameters (696 and 136 rows, three components) come from implementers' notes. The papers (ePrint 2023/765, 2026/976, 2026/929 and 2022/192) were not available, and an auditor should compare them first.

One model wrote the code, and a second read it against the design. The second found no way to a share, to a second partial signature or to a framed member. It found two ways to waste resources, which are below. It also read the batched check of products, which came later.

## Processor time

One cached pair needs 7,800 single-block hashes and 310 KB of long ones. At the rate of one long SHA-256 message, that is 0.52 ms on an idle AMD EPYC thread (`BenchmarkRoofline`), or 217 ms per signature. The four steps of a pair took 1.23 ms there (`BenchmarkPair`), before the batched check. With both threads of each core busy, everything takes almost twice as long.

| change | gain alone | kept |
|---|---|---|
| SHA-256 for the pads, instead of SHAKE128 | 3 × 128 ns instead of 875 ns per pad | yes |
| Own arithmetic modulo q with unreduced sums, instead of the library's Montgomery scalars | Not measured. The estimate was 0.4 ms per pair | yes |
| AES-CTR for the public matrix M and the gadget | Not measured. It replaces 1,066 hashes per party | yes |
| One digest of Q for the challenge and the envelope | One pass over 67 KB per party | yes |
| Reading each digest from SHA-256's marshaled state, instead of `Sum` | 2.44 → 2.17 ms per pair on a busy Xeon | yes |
| One batched check of a member's 40 equations | 4.0 → 2.0 ms per member, or 6% | yes |
| A hash state per counter, so that compressions overlap | none (1.95 to 2.01 ms either way) | no |
| One carry chain per row of a product | none | no |
| Fixed-key AES for the pads | About 30%, by estimate | no: it replaces a random oracle by a correlation-robust hash, in a composition that already lacks a proof |

The batched check needs one lock for all checks of a step. With a lock per peer and the batch outside of it, a passing attempt would record its result sooner than a failing one, and a peer could run many guesses at once and keep the one that passed.

A wrong guess: the members were expected to dominate the latency. But a local coordinator had two threads, and spends 120 ms per signature on relaying 34 MB. It now has eight.

On 32 idle threads with 40 operators, one run each: fa7fdb7b made 24.0 signatures a second at 1,186 ms of processor time, and had a median of 145 ms at a low load. With the batched check and the eight threads, a8c5b687 made 25.0 a second, and had a median of 115 ms. The two changes were not measured apart. [Performance](../docs/performance.md) has the current figures. Three targets are missed: the p99 of 150 ms, the first signature against ten liars in 1.5 s, and 6 s against forced resets.

What remains to try:

- A member sends its 20 products only when all are computed, and the coordinator forwards them only when all 21 members have. Streaming both would overlap the transfer with the computation.
- The sender's commitments take two inversions per pair, and every run decodes the key's commitments again: about 4% together, by estimate.
- The receiver's half of a setup takes 13 ms, mostly for 256 variable-base multiplications. That is why 300 operators on one machine had not finished their setups after 55 s.

## Timeouts

The design had one timeout T from the start of a round, 50 ms at first. On a wide-area network or a loaded machine, every member would miss it, and each false timeout costs a whole attempt, which adds load. So the timeout starts with the eleventh answer, which ten liars cannot delay, and grows with the concurrent attempts.

The design also ended an attempt after 10 s. On starved processors the first signature of a key then never completed: the Extend round alone takes 7 s of processor time, and an abandoned attempt caches nothing. Members now report that they are still computing. On two cores that four busy loops and an overloaded machine also used, a first signature took 58 s. It lost three attempts to the difference between the two cores, so a round that is slow for most signers now also waits longer for the others.

Letting a late attempt continue beside its replacement would make false timeouts harmless for latency. It was not built: it doubles the load exactly when the load caused the timeout, and a member would need two joins per run.

A partial signature that arrived after its round's timeout was first dropped. An abandoned attempt now judges it for 10 s. That was a wrong guess at why four cheaters stayed in the pool in a third of the runs: each had flipped the same bit of w, and the errors canceled in a valid signature. Verifying the proofs of every successful attempt would cost 5%, to convict cheaters that did no harm.

## Choosing signers

- A burst of 12 signatures on a new key ran 12 fresh passes, and took 18 s. Now one attempt creates the setups while the others wait.
- Penalties were first per operator. A member that behaves with other keys lost its penalty, and cost one vault up to 11 attempts on every signature. They are now also per key.
- Under load, one slow honest member made each concurrent signature try every known liar before the timeout doubled: up to 12 attempts. A fault with the key now counts as a missed timeout in later runs. It cannot exclude for good, because a wrong context from the leader makes honest envelopes look faulty.
- The first rule against forced resets penalized a member with more than ten of them. Ten liars that each reset ten pairs stayed below that, and look exactly like the ten honest members at the other ends. The coordinator now remembers the pairs, and chooses signers that avoid them.

## Setups in advance

A setup takes 20 ms, so all pairs of 300 operators take 30 minutes of processor time. The options:

| option | problem |
|---|---|
| All pairs, from an operator's start | A pool without ECDSA keys would pay for it after every restart and rotation |
| A coordinator drives the exchanges | It knows neither the caches nor the operators' load |
| Only on demand | The first signature with each set of signers takes 14 times as long |
| **Each operator, with the members of its ECDSA committees, while its machine is idle** | A restarted operator learns its peers only from its next signature |

Writing the adversary that forces resets showed that a coordinator could do the same to honest pairs, by replaying their offers. Offers are now answered once, and their request for the other direction is signed.

The review found that a 30-byte repeated request made a holder resend 1.3 MB, free of charge, and kept its nonce alive. A join now takes eight such requests.

## The committee

Holders do not store their committees. Storing 1 KB more per share would change the store's format for every key, and taking the committee from the coordinator would let it play all peers. So a holder keeps up to 1,024 committees in memory, and asks a replica for the certified record of any other.
