# A proposal survived a change of the administrators

## Found by

A model that tested the administration.

## Symptom

A signed retirement was committed after `change-administrators`, which the manual says voids it. `admin approve` also signed such a proposal.

## Cause

The signatures cover no authority, and name their signers by index. They stayed valid unless an index moved.

## Fix

The CLI writes the authority's number into the signed nonce. A leader refuses the action after a later change of the administrators, and from version 5 the ledger does. A new digest was rejected, because it would protect no cluster of version 4. `approve` refuses a stale proposal.

An admission has no nonce, and every key's credentials hold its signatures. So once the administrators have changed, they also sign a digest that names their latest change. Those signatures follow the record in the request, and are not stored. A check in `admin submit` alone was tried first, and left the API open.

An earlier CLI's action or admission names no authority, and counts as signed under the genesis. Its expiry cannot date it, because `--valid-for` varies. The API handler checks both, and `CheckCommand` does not: a recovery must reinstate such records.

## Test

`TestChangeOfAdministratorsVoidsUnsubmittedProposals`, `TestAPIRefusesSignaturesFromBeforeAChangeOfAdministrators` and `TestBoundActionIsVoidAfterAChangeOfTheAdministrators`.

## Cost

A nonce has 7 random bytes instead of 16. `approve` first tries to reach the replicas. A profile must know the current administrators to write a proposal. In a cluster whose administrators have ever changed, an earlier CLI can submit only authority changes, and an earlier replica cannot decode this CLI's admissions. The ledger does not check an admission's binding, so a compromised leader can still commit a stale one.
