# A false chain under another tenant's name is attested

## Found by

The model that made operators refuse a false link 0.

## Symptom

Three replicas tell a clean host that it is another tenant, whose chain has the same recovery key. The link is signed and attested, and the leaked key still signs in the real chain.

## Cause

The host takes its tenant's name from the replicas, and operators keep the chains of different names apart.

## Fix

**Partial.** A host that knows its name, from the genesis or from a verified key, now refuses a chain under another one. A clean host whose certificate the administrators have added later still cannot tell.

Operators cannot close that. If they allowed one chain per recovery key, any tenant could enroll another's public recovery key first, and so block its attestations. If they required a copied enrollment, the replicas would invent one for an unused name. The complete fix is to send the host the administrators' signed action that names its certificate. It needs a field in the API and an index that outlasts pruning, and was not built for lack of time.

## Tests

`TestHostThatKnowsItsTenantSignsNoLinkUnderAnotherName` fails without the fix. `TestKnownIssueCleanHostSignsALinkUnderAnotherTenantName` shows the rest.

## Cost

None.
