# A lying replica

## Problem

At bc3c82c one replica could extract a private key, erase epoch secrets, choose committees and substitute keys. Each
repair has its own test, but nothing ran them all together against an adversary, under cheaters and crashes.

## The adversary

| option | result |
|---|---|
| Switches inside the referee | Rejected: they would be in the production binary |
| Random mutation of its messages | Kept as an addition. It never produces a valid Merkle proof or signature |
| An interceptor around the production node, with that node's key file and ledger | Built, once for real processes and the simulation |

It takes leadership by feeding its own node a `MsgTimeoutNow`, so a compromised follower is as strong as a compromised
leader. It proposes commands straight to Raft, past the leader's checks. Its forged checkpoints have valid inclusion and
consistency proofs, so that only the signatures are wrong. It runs uncommitted sessions with a committee of its choice,
which honest operators serve, and a TLS proxy on its API port returns those keys and other tenants'.

For the decryption oracle it asks one question instead of several hundred: one answer is already the violation.

It stops lying when the faults end, because it may stall. It does not fork the log or return stale data, which the design
allows and the history check would report. The simulation has no SDK.

## Faults found

| fault | found by | repair |
|---|---|---|
| An honest follower acknowledged a key that the leader only claimed. Clients were told that their vault had a key on `curve(0)` forever | 29 of the first 200 seeds, and the first scenario run | The follower reads its own ledger |
| A leader chose whom draws skip, by omitting returns | Known | See below |
| The same by omitting first epochs, without the limit of a fifth | A review by a model | The same |
| Withheld exchange proofs suppressed the evidence against dealers whose errors cancel | Known | The operator reads such an outcome again from another replica |

## Omitted returns

| option | result |
|---|---|
| Absences expire unless renewed | Rejected on paper: the leader sets the ledger's time, and an idle ledger has no index to count |
| Followers sign no key while they hear a skipped operator | Not enough: the leader draws first, then records the return. And one broken link to an honest leader would stop all keys |
| Followers remember the ledger range of the omission, refuse the draws in it, and report to the leader | Built |

Two reports make an honest leader record the return and abort the refused sessions. With fewer, another follower signs.
A follower counts a missing first epoch only while it holds a valid registration, which it forwards, so that an operator
cannot block draws by not registering.

Two wrong guesses. A verifier needed no ledger, so the leader could keep one follower behind and use its signature; it now
waits until it has applied the draw. And one seed showed that a follower forgets its ranges when it restarts. That remains,
and the simulation's check allows it: a replica that signed nothing for its first 3 s would delay every recovery of a quorum.

Seeds 3025 and 16989 of 20,000 at f762cba then failed: a follower signed, just after its restart, a draw made while it was
down. A replica that starts with an offline operator in its ledger now signs no new key for 1.5 s. If that operator answers
within 3 s, the replica refuses every earlier open draw at once. Backdating the first heartbeat alone cured neither seed:
one follower signed 44 ms after its start. The check is unchanged.

## Runs

At fc31064, `simulate --lying-replica --seeds 1500` had no violation in 266,374 attacks, 31,846 faults and 14,369 keys.
It started 413 recoveries from recovery data and erased 251 epochs. A seed took 0.90 s of CPU time on a busy machine.

## Planted defects

Each defect is a removed check, built with `go build -overlay`. The simulation ran seeds 1 to 30. The scenario is
`lying-replica-coalition.json`, run once per defect.

| defect | failed seeds | typical violation | scenario's violations |
|---|---|---|---|
| Operators accept outcomes with one signature | 16 | The decryption oracle answered (5 seeds); a share is missing | 2, both missing shares |
| They also accept one replica's registration and erasure | 21 | A live epoch secret was erased (6 seeds) | |
| Verifications are not checked | 18 | A key record is invalid | |
| One verification suffices | 13 | The replica committed its own key | 9 |
| The draw proof is not checked | 30 | The replica chose the seed | 14 |
| Absences need no observations | 28 | The replica marked operators lost | |
| Each attempt of a reshare is a new draw | 24 | A member was replaced without a request | |
| A redraw needs no tenant's signature | 30 | No tenant requested the committee | |
| Followers sign despite an omitted return | 1; 6 of 200 earlier | The draw skipped an operator that answered | |
| The vault hash is not recomputed | 30 | A vault has another's hash | |
| One replica settles evidence | 3 | Evidence was deleted without a verdict | |
| A follower believes the leader's response | 6 | An acknowledged key is missing | |
| Signers accept a request with one signature | 14 | A signature without an authorization | |
| Nonces are derived from the run | 18 | A nonce was used twice | |
| The second header of an equivocation is not verified | 29 | A forged verdict was committed | |
| Recovery yields a wrong share | 4 | No convergence | |
| The SDK accepts one signature | no SDK | The ledger lacks a returned key | 16 |
| The SDK does not compare the tenant | no SDK | A vault's key changed | 15 |

The first run with the SDK's one-signature defect passed. A client avoids a replica for a minute after one invalid response,
so the run had five such forgeries, and only a third of all forgeries then had a single signature. Half have now, and a run
can still miss that defect; `client/certification_test.go` covers it deterministically.
