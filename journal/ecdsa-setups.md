# ECDSA setups outside of attempts

[docs/ecdsa-protocol.md](../docs/ecdsa-protocol.md#exchanges) specifies the result. The arguments below are a model's, and are not proofs. All figures are with Naor-Pinkas base OTs, which [a review](ecdsa-review.md) withdrew: an exchange now costs 29 ms.

## The problem

A signature created its missing setups in the fresh pass. With the [cheaper base OTs](ecdsa-cost.md) alone, and a log line for each attempt, one run each on 32 idle threads showed:

- **300 operators made 16 signatures a second** in their first 35 s. They created 37,000 setups for 78 keys, which need about 27,000. The busiest key had 2,659, because each of four coordinators chose its own signers, and a slow answer replaced a signer.
- **A failed attempt discards its setups.** Against ten `malformed-signing` members, a new pool's first signature began about 400 setups in each of 11 attempts, and took 2.9 s.
- A second coordinator repeated them too. The reports that postponed it let a liar delay any signature by 24 s.

## Options

| option | result |
|---|---|
| Postpone the second coordinator only if the joins lack setups | A liar still delays a key's first signature by 24 s |
| Holders report the progress to the leader | Another message, and a coordinator can make that progress real by forcing fresh passes |
| The leader sends all of a key's requests to one coordinator | It does nothing for failed attempts or for the second coordinator |
| Let a late attempt continue beside its replacement, as in ROAST | It would replace the doublings and the members' reports. But a holder needs up to 11 joins per run, a coordinator 35 MB for each, and a restarted member blocks an attempt for good, so a timeout remains. Not built |
| **Holders exchange setups when a coordinator asks** | Chosen. A pair has one exchange, whichever runs and coordinators wait for it, and no attempt can lose it |

That removed `SetupProgress`, the queue of runs behind a cold attempt, and the offers' request for the other direction. It added one message and one wait. The fresh pass remains for pairs that an exchange cannot serve, because only it yields evidence.

## Reverse setups

An exchange never opens its seeds, so one direction can derive the other. The reply is now a whole Extend part, and its first 128 OTs are the base OTs of the reverse pair. Both setups then cost 12 ms instead of 24. Let i be the offer's author, and j its peer.

- **They are the OTs that the VOLE already uses.** j has β[n] and V[n], and i has V'[n] and Δ. The keys are hashes of those rows like the pads, under their own domain, which covers the whole exchange. This extension has its own pair ID and salt, and serves nothing else. Base OTs need only be endemic: a faulty party may choose its own outputs.
- **A faulty i does not learn the reverse Δ,** which is 128 bits of β. It sees σ, M·β and a hash of M·V, exactly as in an attempt, where the secrecy of β already protects φ.
- **A faulty j gets one key per column.** The other needs all of the forward Δ, provided that i checks the extension. i does so before it derives or caches anything.
- **That check is a selective failure,** like every check of an extension. So it runs under the cache's lock, is refused after any failure of j, and a failure erases j's setups and ends all caching with it. j cannot repeat exchanges until it has guessed many bits of one Δ (`TestInvalidExtensionInAReplyEndsCaching`). It yields no evidence, since no seed is opened.
- **A coordinator cannot cause that failure.** j signs the Extend part with the offer's digest, and i ignores any other reply. A second process of j sends another valid reply, of which i takes only the first.
- **j caches before i has checked anything.** It did so before. j's own secrets rest on i's knowing one key per column, which no message of i affects.
- **Rule 4 holds.** Neither seed can be opened: no verifier accepts these domains, and the code keeps no seed after the exchange. With recorded traffic, the forward setup reveals the reverse one, and an epoch's erasure removes both. The stored offers and replies are public messages.

Rules 1, 2, 3 and 5 are untouched. A join now repeats its response with new hints, but always with the same commitment, and no hint enters a check.

## What a liar gains

- **A coordinator** can request offers only where a setup is missing, one per peer in 10 s, within its share of the holder's processor time. If it withholds an offer or a reply, the holder repeats the stored one through the next coordinator at once. Its forged offers used to be charged to the peer that they named. That would now have stalled an honest coordinator, so only authentic and new ones are.
- **A holder** can leave exchanges unanswered. The run then waits for a timeout, at most twice, and uses the fresh pass. Liars take part in at most 155 of an attempt's 210 pairs, so they cannot keep that timeout from starting.

## Resets

Ten `force-resets` members made each of up to 11 attempts run a fresh pass with all their pairs. But a reset between two holders that both reported a setup shows that one of them lies, and the 21 honest holders have no such pair. So the attempt restarts with the signers that have the fewest, if that avoids eight pairs. The first attempt exposes about seven liars, and the second the rest.

A restart makes no suspect, because the coordinator may drop the honest end of a pair. Liars that reset few pairs at a time could force over a hundred restarts, so a run has three. After those, or with seven pairs per attempt, they still force a small fresh pass in each of 11 attempts.

Restarts alone left a signature of 4.1 s on a busy machine. One honest signer had missed a timeout, so the run needed a liar, and tried each of them. Now a holder with resets against more than ten peers counts as faulty with every key. Silence with a key counts as a missed timeout in later runs, and a late answer lowers the penalty. So the run doubles its timeout first, and then prefers the slow holder.

`invalid-extension` and `invalid-product` used to reset all their pairs. A coordinator would now avoid them before they could cheat, so in a committee of 31 they reset one peer in twelve.

## Results

[Performance](../docs/performance.md#ecdsa) has all runs. The old and new versions were not timed alternately, and the exchanges and the reverse setups were measured only together.

| figure | fresh pass, one run | exchanges, three runs |
|---|---|---|
| Base OT batches per key, with 300 operators | 477 | 194; 189; 163 |
| Signatures a second (steal time) | 16.1 (2%) | 16.5 (9%); 20.7 (4%); 27.1 (0%) |
| A new pool's first signature against `delay-signing` | 3.0 s | 1.6; 1.8; 1.8 s |

On two cores that other work also used, with four coordinators, a first signature took 6.5 s in one run.

## What remains

- **Steal time costs far more than its share.** With 4 to 9% of it, 11 to 12% of the attempts at saturation timed out, against 5% without. A replacement then needs its own exchanges. A timeout that abandons a nearly complete attempt is the cause, and letting it continue would be the cure.
- **Eleven attempts take 1.0 to 1.4 s,** at up to 75 ms each plus the 50 ms timeout. Liars that also fail a cached check keep a fresh pass in every attempt, which makes that 1.6 to 1.8 s.
- **One `force-resets` run took 1.9 s.** An honest signer had missed the first timeout, so each further attempt needed one liar. The three restarts were used up on single liars that the coordinator had not seen yet, and six attempts ran a fresh pass before the timeout doubled. Readmitting a holder as soon as its late answer arrives would avoid that, but would let a liar block several attempts.
- Members that answer just before each timeout have no behavior in the testbed. They can add up to nine timeouts per attempt.
