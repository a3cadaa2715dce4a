# Limits of credential chains that stay open

## Found by

Models that reviewed the chains. `docs/security.md` lists each one.

## Symptom

1. Three replicas have a replaced key sign, once 11 holders have lost their disks or joined with `skip_link_transfer`.
2. Three replicas name a false link 0 to a host that has only the recovery key.
3. A key loses the pin of a reshare that the last resort has lost.
4. A stolen certificate enrolls its own recovery key for a tenant that has none.
5. An approved request can be submitted again until it expires.
6. A faulty coordinator completes a committed request after a revocation.
7. An ECDSA signature can be adapted to another digest under some child key.
8. A local backup shows vault IDs in plaintext by default.

## Why they are not fixed

These are arguments. No attempt was built.

1. Operators link only to replicas, workers and coordinators. An emptied holder whose replicas withhold a link therefore receives the same messages as one whose tenant never signed it. It could refuse to sign until 21 others have [transferred their links](../withheld-links.md#what-remains). But with 11 emptied disks of 31, the only case that matters, those 21 do not exist, and every key stops for good under honest replicas too. A holder with an old disk does not know that it should ask.
2. The host has nothing that depends on the real link 0. A signature of it by the recovery key would help, but the first enrollment takes only the public key, and replicas could present any existing chain as unsigned. The runbook's last check supplies the missing fact: a vault's public key from the tenant's records. Holders now [stop the leaked key](false-link-zero-keeps-leaked-key.md) all the same.
3. A holder that keeps the lost pin for reshares [freezes the key](lost-pin-freezes-recorded-key.md) if the tenant enrolls other keys. One that keeps it only for signatures gains nothing: three replicas reshare the key first, under a pin of their own. The way out is a statement by the lost chain's recovery key that releases the pin. It needs a new signed format that every reshare carries, and a tenant that has lost that key would lose its vaults.
4. Such a tenant's only credential is the certificate, so owner and thief can sign the same things. The delay is all that separates them, and neither [an outage](delay-ends-during-outage.md) nor [a leader](leader-omits-cancellation.md) defeats its cancellation any more.
5. This one [is fixed](approved-request-is-recorded-twice.md).
6. The coordinator could have completed the request before the revocation and kept the result, and nobody can tell the two cases apart.
7. It follows from additive child keys and a digest that does not cover the public key. BIP 32 and the chains' signature rules fix both.
8. This one can be fixed by encrypting by default, which was weighed and not built. `referee verify-backup` would then need a replica's key file or running replicas, so the released commands for checking a backup would fail. The files are readable only by their owner, and a bucket is always encrypted.

## Test

`TestEmptiedDisksLoseAnAttestedLinkWhileItIsWithheld` and `TestResetForgetsThePinOfALostReshare` show 1 and 3. `TestKnownIssueHostAcceptsAFalseLinkZero` in `internal/replica/apiserver` is an expected failure for 2.
