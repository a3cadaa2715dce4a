# A replacement in a false chain left the leaked key in force

## Found by

A model that reviewed the credential chains.

## Symptom

A clean host had only the recovery key. Three replicas named a link 0 with that recovery key and their own spending key. The host signed a link in that chain, and the operators attested it. The leaked key still signed in the real chain.

## Cause

Nobody signs link 0, and holders kept each chain apart.

## Fix

A tenant has one chain. So a holder notes, for each pair of a tenant name and a recovery key, the chain of the last new link, and signs for no other. The note lapses at a last resort, after which a tenant may enroll the same recovery key again.

The host has [nothing to compare link 0 with](limits-of-credentials.md), and at first still reported success. But operators copy every enrollment. Each now notes the first one that is activated for a tenant name and a recovery key, and attests no link of another root. It still stores that link, so the leaked key stops while the command fails. An operator that 0.5.0 has run copies the records once more.

A later tester found that the note lapsed only at `operator reset`, so a repeated enrollment got no attestations until then. It now lapses when the operator learns of the last resort. That gives up nothing: replicas that are compromised by then supply the enrollment that it copies after the reset.

## Test

`TestReplacementInAFalseChainEndsTheSigningOfTheLeakedKey` and `TestOnlyTheFirstActivatedEnrollmentIsLinkZero` in `internal/pool/operator`. `TestOperatorsAttestNoLinkOfAChainWithAFalseLinkZero` in `internal/replica/referee/signingservice` fails without the second fix. It replaces an expected failure whose operators attested anything, and which no client could have passed.

## Cost

Three rows per tenant, and one read per check of a request. Replicas that were compromised before an operator copied the enrollment can hide it from that operator. Tenants can share a recovery key, so a false chain under another tenant name stops nothing. The offline machine shows that name. The link transfer does not carry the note.
