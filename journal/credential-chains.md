# Credential chains

**Problem.** A holder verified an authorization under the key that the authorization itself carried, and left it to the
referee whether that key was the tenant's. A review by a model showed what follows. Three replica keys obtained a
signature for any vault, without a record or a log line. Two unrelated flaws in the referee's tables each became a theft.
A leaked back-end host replaced the spending key at once, and its revoked certificate then canceled every recovery.

[spending-credentials](spending-credentials.md) had rejected pins because a holder would learn the tenant, and a new
holder would have no pin. A salted hash in the descriptor has neither problem: the pads of every share bind the
descriptor, so a share and its pin arrive together or not at all.

## The chain

| option | result |
|---|---|
| Each link signs its predecessor, and may name a new recovery key | A request grows with every replacement. A replaced recovery key can sign a longer fork, so holders must require that a chain extends the one that they know. Then one link that a restore loses, and the tenant signs again, stops its keys for good |
| Link 0 and the highest link only, all signed by one recovery key (chosen) | Constant size, and one signature check per holder and link. The price: the recovery key is permanent |
| Consecutive sequence numbers | A leader withholds link 1, the tenant signs another link 1, and holders disagree. The SDK now uses the time in milliseconds, so the later signature wins |

Free sequence numbers have their own flaw, which the first version had: a lying status, or a compromised host, could get
link 2^64 - 1 signed, and nothing could replace it. The SDK now verifies the previous link before it adds 1, and the
offline machine does the same.

## Who computes the pin

The first plan had the leader propose the pin and the chain, and replicas compare them. Each activation of a chain would
then reject the creates and signatures in flight, and need a retry path in the scheduler. Instead every replica writes
both into the record when it applies the proposal. A replay has no secret, takes them from the entry, and checks that a
reshare keeps the pin and that each request opens it.

The pin's salt first derived from the vault's salt. A tenant could then not authorize the export of a key that a restore
had lost, because it had never stored that salt. It now derives from one salt per tenant, which the SDK saves with link 0.

## Ways around a pin

Each was found while writing the test with five replica keys, and has a test. A later review [found two more](version-4-review.md).

| attack | defense |
|---|---|
| A reshare without the pin | A dealer compares the pins |
| The outcome of the generation before the pin, from which a holder derives its old share again | A row per public key remembers the first pin of a reshare, also on a member that left |
| Withhold the outcome of the pinning reshare | The dealer writes that row when it deals. 21 dealers include 11 honest ones, so at most 20 old shares stay unpinned |
| Present a disputed record under a descriptor without the pin. Pads would differ, but a justification decrypts under any descriptor | Before it decrypts, a holder verifies the proofs of possession, which bind the descriptor and need the private key |
| Answer an export query with "not enrolled" | Ignored for a pinned share |

## The decryption oracle

[cross-curve-encryption](cross-curve-encryption.md) had noted it, and pins did not close it. Any runner could collect
justifications for all 31 members, ten at a time, even of a closed session. Three replica keys can then certify sessions
of invented dealers, whose recovery data are those ciphertexts with a shift, and observe whether and when each member
obtains a share. `TestFollowerObtainsNeitherJustificationsNorADecryptionOracle` asks one such question in its control
case; nobody has run the several hundred per share.

| remedy | result |
|---|---|
| The holder decrypts only ciphertexts that are bound to the session | A sum carries no proof. Each dealer's ciphertext and proof would have to be stored, and earlier versions' records would stay an oracle for the same key |
| Recover only from sessions of admitted dealers | Outcomes carry no admissions, and one corrupt operator defeats it |
| Stop after the first failed decryption | The duration of a successful one also answers |
| A dealer refuses sessions below a stored ledger index | One replica signs a descriptor with a huge index, and the dealer never justifies again |
| A dealer justifies for at most 20 members in total | No dispute changes, but one corrupt member defeats it |
| At most f members in total, stored per session (chosen) | With f liars, 20 points of an honest dealer's polynomial are known, and its constant stays hidden. One unsynced row of 30 bytes per justified session |

The oracle itself remains, and has at most f of each dealer's shares to reveal. The limit costs an abort only if more than
f different members were named in one session. Three cases needed work.

- A second runner names other slow members. The dealer answers with its earlier set, which the runner takes once the
  others have accepted.
- Ten liars each accepted another dealer while one honest member was slow. The split sets exceeded the size limit, and
  the common set of the repeated request no longer fit: `TestSplitRecipientSetsAreRepairedAfterTheDeadline` aborted. The
  runner now waits for a common set until half the time to the abort, and that case takes 21 proofs instead of more.
- Not solved: an early request names a member that has just returned, and ten liars then complain. That session aborts.
  So does one with an absent member, if a compromised follower has used up the dealers' sets.
  [runner-approval](runner-approval.md) has since solved both.

## Tenants that already have vaults

The spending key alone must not name a recovery key at once, or its thief would. So the old delay stays, with fewer rules.

- A revoked certificate could cancel, so that administrators could not revoke a tenant and enroll for it. That also let a
  thief cancel forever. An administrator quorum can take keys in another way, so now the revocation wins. The spending key
  still vetoes an enrollment that it did not sign. A victim of a leak has a copy of that key, signs, and cannot be vetoed.
- A pending enrollment used to block the next. Operators retain enrollments but not the signature request that canceled
  one, so a restored ledger would have refused the later enrollment and its chain. It now supersedes the pending one.
- Holders count the delay from when they learned of it, a moment after the replicas. With a new start at the chain's
  activation, they would have refused the tenant's unchanged spending key for that moment. An enrollment that the old key
  signs keeps the old start.

Suspension and certificate approval no longer apply to a chain. Their code stays, because old ledgers must replay and a
tenant without a chain still needs them. So the rules that a new tenant must know are shorter, and the code is longer.

## What the SDK cannot check

A client without link 0 accepts any pin. Refusing would stop every host of a tenant at its first certificate rotation or
new container. After a late enrollment, the client knows from the descriptor's open index whether a key must be pinned,
and three replicas can lie about that index. The key then shows `pinned: false`.

A tenant that never enrolls has no anchor but its certificate, which administrators replace. Its keys stay unpinned.

## Nonces and runs

Repeated randomness gave one nonce for two messages, so the nonce now also hashes the authorization, the run and the
attempt. A snapshot that resumes inside one run can still repeat it. One authorization, sent 200 times, caused 200 reads
of the key record; eight live runs per coordinator cover the leader's six.

## Cost

Runs of 15 s on 32 cores with 300 operators and mixed curves, alternating. The host was contended, and 886c7a5 holds other
changes too, so they bound the cost only loosely. The pair with the least contention gave 0.99 for keys.

| | cb8afe3 | 886c7a5, every key pinned | ratio of the medians |
|---|---|---|---|
| Signatures a second | 202; 487; 472 | 517; 314; 537 | 1.10 |
| Thousand keys an hour | 788; 1,282; 1,363 | 555; 786; 1,353 | 0.61 |
| The same again | 570; 622; 712 | 450; 592; 732 | 0.95 |

The limit on recipients came later. With it, 60 simulated seeds had 185 aborts instead of 188. In one run each with 100
operators and ten flooding, silent or late members per committee, 0.76% of honest dealers were excluded instead of 0.84%.
