# Review of protocol version 4

A model that wrote none of the code reviewed pins and credential chains, the defenses against one compromised replica, deal probes, and the speed changes in sessions. It read the code against the promises, and wrote a test for each suspected fault. Each test below failed before its fix.

## What did not hold

| who | fault | fix | test |
|---|---|---|---|
| Three replica keys | **Signed with a pinned secp256k1 key** while the secrets of an unpinned generation existed. They certified that generation's outcome with another offset. Holders derived shares of a related public key, for which they had no pin, and a tweak led back to the real one | The pin of a reshare also governs every share that is later derived for the same vault hash. Pads bind that hash, and nothing binds the public key | `TestOldGenerationOfAPinnedKeyDoesNotSignUnderAnotherPublicKey` |
| Three replica keys | **Gave the SDK a foreign key as a pinned one.** Holders deal any unpinned key into a reshare with any vault hash and pin, and the SDK verified only the current generation | The certificate of a pinned reshare carries generation 0, and the SDK verifies its vault, pin, public key and members | `TestEnrolledClientRefusesAForeignKeyThatWasResharedIntoItsVault` |
| One leader | Hid a revocation from every operator, so that a restore undid it. Operators copied a page from whichever replica answered, and a leader can be the only one with three signatures | An operator advances only past what two replicas have supplied | `TestOneReplicaCannotHideARevocationFromAllOperators` |
| One replica | Made an operator send the other replicas one query per message, at exactly the rate that they read. The answers to their probes would queue without bound | 50 statements and 250 session queries a second per replica | `TestOneReplicaCannotFillAnOperatorsLinksToTheOthers` |
| Two members, beside one absent | Kept a busy session from closing. One claimed earlier recipients with indices beyond the committee, and the runner requested that set from its spares. With nine absent or late, a valid but different set exceeded the size limit, and no spare was asked | A claimed set stays that dealer's, and that dealer does not count among the t | `TestFalseClaimOfEarlierRecipientsAbortsNoBusySession` |
| A leaked spending key, with a certificate or a replica | Discarded the endorsed enrollment that was to replace it, by approving a certificate | The ledger refuses that approval | `TestLeakedSpendingKeyDiscardsNoEndorsedEnrollmentByApprovingACertificate` |
| A compromised host | Obtained a link with a sequence up to 2^48 from the offline machine. Withheld, it outranks every later replacement | The offline machine refuses a sequence more than five minutes after its clock | `TestOfflineMachineRefusesARequestThatHidesItsEffect` |

The first two have one cause. Earlier tests varied the request and the descriptor, and kept the key record honest. Three replicas write that too.

Two tests show only a part of their attack. That of the queries counts messages, because the test network has no rate limit. That of the foreign key scripts the replicas' response; that replicas can first plant shares of a known key on honest holders follows from the code, which does not check the admissions of an outcome's members.

Rejected fixes:

- Checking that an outcome's public key is its constant term. The related key is one.
- Holders refuse to pin a key into another vault. They cannot tell which vault a planted share belongs to, because its outcome is forged.
- Charging session queries to the runner's budget. After a restart, an honest runner would lose its credit for dealings too.

## What the manual had wrong

- Three replicas need 11 operators, not 21. They choose the committee of a reshare, and the decryption oracle supplies the other 10 shares. Retired and ejected operators and leaked key files count, because an admission never ends for a holder. This follows from two attacks that the manual already had; nobody has run it.
- One replica replaces a tenant's certificate, because it can forward a request in any tenant's name. The manual said three.
- Holders verify no closing, and four replicas can destroy a pinned key.
- A tenant that enrolled late cannot tell a forged open index of generation 0 from a real one.
- The odds hold for one draw. A compromised leader has 16.

## What held

- **Combination of pads.** The seed covers every header, a header covers its body, and both verifiers compare each body with its header, also that of an excluded dealer. A member drops its combination as soon as one of its headers changes. A victim's acknowledgement does not verify, and its window starts with the bodies.
- **Only t provers.** At least 11 are honest, and the offset still follows the choice of dealers.
- **Batches.** Signatures have random weights, and the weights of proofs of possession hash the responses. A failed batch falls back to single checks, and the cache stores only valid results.
- **Affine arithmetic.** It handles the identity, doubling and inverse points, and no step of a round reads a register that another writes. Every caller of the variable-time sums passes public values. The constant-time table was read, not timed.
- **The limit of f recipients** also bounds a chain of reshares: each dealing is a new polynomial of which at most 20 points become known.
- **Deal probes** carry no secret, and their answer is unsigned and empty, so it convicts nobody. A stale follower, a quota and a debt do not suppress it. An independent calculation gave the odds at the draw; the lifetime model was only read.
- **Rebuilds, vault owners and authority changes** showed no new fault.

One replica can keep an operator's event loop busy, with 32 free updates for each session that it invents. The most expensive update that was tried, 64 dealings with invalid shares and signatures, took 12 ms on Ed25519 and 20 ms on secp256k1. The loop takes one message per link at a time, and a replica has four links, so a probe waits about 80 ms of the 500 that it may take. An operator that gets less than a sixth of a core could be made to look offline, and the manual keeps that limit. No running cluster was flooded.

## Mutation

Of 43 checks that were removed or weakened one at a time, 11 failed no test of the packages that were run for them. Each now has one: the pins of pending shares, of inherited ones and of an export's other generations, the first pin of a vault, the proofs of possession before a decryption, the answer to a stale probe, the weights, cache and basis of a combination, and the responses in the weights of a batch.
