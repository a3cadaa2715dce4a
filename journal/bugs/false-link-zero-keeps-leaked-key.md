# A replacement in a false chain left the leaked key in force

## Found by

A model that reviewed the credential chains.

## Symptom

A clean host had only the recovery key. Three replicas named a link 0 with that recovery key and their own spending key. The host signed a link in that chain, and the operators attested it. The leaked key still signed in the real chain.

## Cause

Nobody signs link 0, and holders kept each chain apart.

## Fix

A tenant has one chain. So a holder notes, for each pair of a tenant name and a recovery key, the chain of the last new link, and signs for no other. The note lapses at a last resort, after which a tenant may enroll the same recovery key again.

The host still accepts the false link 0, because it has [nothing to compare it with](limits-of-credentials.md). Operators could refuse to attest a second chain. But they know no root of a link that 0.5.0 has stored, and the leaked key would keep signing while the command fails.

## Test

`TestReplacementInAFalseChainEndsTheSigningOfTheLeakedKey` in `internal/pool/operator`. `TestKnownIssueHostAcceptsAFalseLinkZero` in `internal/replica/apiserver` is still expected to fail.

## Cost

One row per tenant, and one read of it per check of a request. Tenants can share a recovery key, so a false chain under another tenant name stops nothing. The offline machine shows that name. The link transfer does not carry the note.
