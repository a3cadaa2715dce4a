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
9. Only the referee limits approvals to one record.

## Why they are not fixed

Items 2 and 5 are fixed since. An attempt at 3 failed, and 8 could be fixed. For the others, no fix is possible.

1. Take a pool of 31, and two runs. In the first, the tenant has signed no link, 11 holders have old or empty disks, 10 have crashed, and the replicas are honest. The key must sign, because 21 honest members can derive their shares. In the second, the tenant has replaced its key, three replicas withhold that link and cut off the 10 holders that have it, and 10 liars say that there is none. The 11 receive the same messages in both runs, from operators too, so whatever they check, they sign in the second. A [link transfer](../withheld-links.md#what-remains) at each start changes nothing: it either counts those 21, or never ends in the first run. `skip_link_transfer` is the owner's explicit choice of the same risk.
2. This one [is fixed](false-link-zero-keeps-leaked-key.md) by the operators. A chain under another tenant name remains, because tenants can share a recovery key, and the host has no other source of its name. The command prints it.
3. A holder that keeps the lost pin for reshares [freezes the key](lost-pin-freezes-recorded-key.md) if the tenant enrolls other keys. One that keeps it only for signatures gains nothing: three replicas reshare the key first, under a pin of their own. The way out is a statement by the lost chain's recovery key that releases the pin. It needs a new signed format that every reshare carries, and a tenant that has lost that key would lose its vaults. Keeping the pins at a reset was tried: the key was never pinned again, and signed nothing (`TestKeyWhosePinIsLostIsPinnedAgainBeforeItsTenantResumes` and `TestKeySignsAndRotatesAfterTheLastResortHasLostItsPin` failed). Without that statement, a holder sees the same reshare whether the tenant or three replicas have enrolled the new keys.
4. Such a tenant's only credential is the certificate, so owner and thief can sign the same things. The delay is all that separates them, and neither [an outage](delay-ends-during-outage.md) nor [a leader](leader-omits-cancellation.md) defeats its cancellation any more.
5. This one [is fixed](approved-request-is-recorded-twice.md).
6. The coordinator could have completed the request before the revocation and kept the result, and nobody can tell the two cases apart.
7. It follows from additive child keys and a digest that does not cover the public key. BIP 32 and the chains' signature rules fix both.
8. This one can be fixed by encrypting by default, which was tried and dropped. `referee verify-backup` would then need a replica's key file or running replicas, so the released commands for checking a backup would fail. `backup-encryption.txtar` failed at its first step, which reads a default backup. The files are readable only by their owner, and a bucket is always encrypted.
9. A second record yields a second signature of the same message. The first one passed through a coordinator and the leader in the clear, so replicas that were compromised then already have it. Replicas that are compromised later can reshare the key to operators that have never seen the approvals, because a repair needs no tenant and holders do not verify the draw. So holders gain nothing by remembering approvals, unless each use reached all but 10 operators of the pool before its signature, which 11 offline ones would prevent.

## Test

`TestEmptiedDisksLoseAnAttestedLinkWhileItIsWithheld` and `TestResetForgetsThePinOfALostReshare` show 1 and 3.
