# ECDSA vaults: a second kind of key

**Problem.** Threshold ECDSA has far more ways to leak a key than FROST, and only models have reviewed this composition.
A flaw in it must not reach a Schnorr vault, even with a lying referee.

## How a holder learns a key's scheme

| option | result |
|---|---|
| Any secp256k1 key signs by both schemes | No new state, but a flaw in ECDSA exposes every existing Taproot vault |
| A field of the authorization | The tenant's spending key alone could turn a Schnorr vault into an ECDSA one |
| A field of the ledger's key record | Three replicas could change it |
| A second tag for the pin's hash (chosen) | The pin is in the descriptor that the DKG signed, and a holder recomputes it for every signature. No new stored field, and no migration of a store |

So an ECDSA key is always pinned, and a tenant needs a recovery key before it creates one.

The tag alone was not enough. A host without the tenant's credential chain cannot recompute a pin, and neither can an
outside checker. They could not have told the scheme, and would have shown an Ethereum address for a Schnorr key. The
descriptor's byte for "pinned" therefore has a third value, which the members' endorsements cover, and the opening
record has its own kind.

## Addresses

Each scheme has its own chains. A Schnorr key has a valid Ethereum address, but no holder would sign for it, so
`key address` refuses the combination. A lookup by an Ethereum, Tron or P2WPKH address needs an index of hashes, because
these addresses do not contain the public key.

Bulk output gained `scheme` as its last column, so that programs that read columns by index keep working.

## Admission

| option | result |
|---|---|
| One queue, and a larger weight for ECDSA | A flood of one tenant's ECDSA requests waits ahead of its Schnorr requests. The coordinators' shared latency estimate would hedge every ECDSA run, and doubling a run of that cost feeds the overload |
| A queue, a job limit and a latency estimate per scheme, under the one limit (chosen) | 12 jobs per coordinator bound its memory. A second coordinator joins after 3 s at the earliest |

A second coordinator once repeated the first one's setups. With a cluster of 40 operators on two cores, a key's first
signature took 9 s with one coordinator, 89 s with two and 57 s with four, in one run each. So a coordinator reported
such progress, which postponed the second one, and a lying one could delay a signature by 24 s instead of 3 s.
[Exchanges on demand](ecdsa-setups.md) have replaced those reports.

## go-ethereum

| option | result |
|---|---|
| The SDK imports go-ethereum | Every user gets its requirements and its LGPL |
| A second SDK module | Another version to release |
| A generic function over the shapes of `types.Signer` and `types.Transaction` (chosen) | The caller names one type parameter. `interop/chains` fails to compile if go-ethereum changes those shapes |

`interop/chains` has a `go.work`. With only a `replace` directive, each change of Keyforge's requirements would need a
`go mod tidy` there.
