# A lost reshare's pin freezes a recorded key

## Found by

A model that tested the clients.

## Symptom

A disaster lost an activation, and a reshare that pinned an older key. The tenant enrolled another spending key. The key then neither signed nor was reshared, and `admin rotate-pool` stalled.

## Cause

Holders keep the first pin that they deal into, so that replicas cannot lift it by withholding the outcome. The referee opens only the ledger's chain.

## Fix

A host that saw the lost chain active refuses to enroll other keys, unless they are pending already. The tenant repeats the enrollment, and then replaces the spending key with a link, which keeps the pin. `--abandon-lost-chain` serves a tenant that no longer has the first spending key.

## Open

The key still freezes after that flag, or after an enrollment by an earlier release or a host that never saw the activation. It can be exported. By `InheritPin`, the same applies to an unpinned new key of a lost vault that had such a reshare. Two designs for the holders were rejected without being built:

- Dropping the pin at a recovery lets whoever can record one lift it.
- Accepting any chain with the same recovery key lets replicas name their own spending key, because the recovery key does not sign link 0.

A complete fix needs a statement by the lost chain's recovery key, which requests and reshares carry to the holders.

## Test

`TestEnrollmentDoesNotReplaceALostChainImplicitly` in `client` fails without the fix. `TestKnownIssueLostPinFreezesRecordedKey` in `internal/pool/operator` is an expected failure.

## Cost

The first spending key is valid from the repeated activation until its replacement.
