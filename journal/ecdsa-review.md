# Review of the faster ECDSA

A model that wrote none of it compared [the cheaper base OTs and hashes](ecdsa-cost.md) and [the exchanges](ecdsa-setups.md) with the design, and read the coordinator. It could open only the abstracts of the papers below, and not SoftSpokenOT or DKLs23. This is no audit.

## Masny-Rindal base OTs are restored

The review found no attack on the Naor-Pinkas base OTs. They were withdrawn because their security in this protocol is not a published result:

- The extension assumes base OTs from which a simulator extracts the choices. Masny and Rindal's (2019) are proved to be such OTs, and Naor and Pinkas's fix a choice only when its key is hashed.
- Canetti, Sarkar and Wang (2020) make a weak base OT suffice for an extension. By their abstract, the base OT has three rounds and the extension is modified. Keyforge had neither, and relied on the VOLE's check of μ, two layers higher.
- That argument was written for one direction. Reverse setups were added later, and in an exchange the receiver derives and caches its reverse Δ and keys with no check of μ before.

| step, ms on a busy Xeon | Naor-Pinkas | Masny-Rindal |
|---|---|---|
| Build the Setup part | 2.1 | 6.6 |
| Answer it | 7.5 | 19.9 |
| Finish | 2.2 | 2.8 |

**The price:** an exchange costs 29 ms instead of 12, and its offer has 8 KB instead of 4. A signature with cached setups is unchanged. The charges for setups and the timeouts of the fresh pass have their earlier values again. No cluster was measured. The 15,000 exchanges of a new pool of 300 add about 255 s of processor time to a run of 35 s on 32 threads, so its 17 to 27 signatures a second should fall by about a quarter.

## What was attacked

None of these broke a state rule.

| attack | result | test |
|---|---|---|
| The identity, a non-canonical point, repeated points, or a Setup part of another pair | Refused, or all keys differ. ristretto255 has no point of small order | `base_ot_test.go` |
| Any signed change of an offer or a reply | An offer's Δ meets one reply. A failed check caches nothing, and ends caching | `FuzzSignedOffer` and `FuzzSignedReply`, with 8,300 and 2,000 inputs. Only their wire format had been fuzzed |
| A guess of a bit of the reverse Δ | A wrong one erases both setups | `TestWrongGuessOfAReverseChoiceErasesBothSetups` |
| Guesses across restarts, old disks or duplicate processes | A process forgets failed checks together with its setups, and each Δ is new, also for a replayed offer. So no Δ meets a check after a failed one | `TestReplayedOfferAndRestartsRepeatNoChoices`, `TestHoldersThatRunTwiceFailNoCheckOfAnExchange` |
| Requests replayed while a holder computes | A queued request passes the same checks, and each step has one envelope | `TestRequestsReplayedDuringAComputationYieldOneAnswerPerStep` |

These were only read:

- **Restarts after resets** collect new joins, so they repeat no nonce, pair ID or salt.
- **TurboSHAKE128** takes 50 bytes, whose first 32 are a digest in one of three domains: `columns`, `pads` and `reverse-keys`. The padding and the rate are those of RFC 9861.
- **The coordinator's** joins, waits, accusations and slots. No path was found that blames an honest signer for anything but a timeout or a reset.
- **The limbs and bounds** of `dkls.element`, and of [the secp256k1 field](one-field.md), its inversion, the table scan and the complete formulas. The bound of 590 division steps was not recomputed. The Jacobian and batched affine formulas were not read.

## What still departs from the design

- **Reverse setups** use 128 OTs of a checked extension as base OTs. That composes two uses of one OT functionality, and needs no new assumption. Its forward setup also serves later extensions, so it shares the unproven step of every reused setup.
- A faulty coordinator can replay a peer's old offer after a holder's restart, or after 32 newer ones. The holder then has setups that the peer lacks, which costs a reset and a fresh pass, and blames nobody.

## The replaced tests

| change | judgment |
|---|---|
| Three tests of `SetupProgress` | They went with that message. Their replacement requires a signature within 4 s behind a stalling coordinator, where they allowed 24 s |
| The fixture refuses exchanges by default | The fresh pass kept its tests, but the default path had none for most cheats, a restart or a duplicate process. `ecdsa_setup_faults_test.go` adds them |
| `invalid-extension` and `invalid-product` reset one peer in twelve | Weaker in a committee of 31: about one such cheater in seven has no victim. It stays, since a coordinator avoids a cheater with many. In each of nine runs of the test with real processes, both offenses ejected. The coordinator's own tests require both verdicts |
