# A proposal survived a change of the administrators

## Found by

A model that tested the administration.

## Symptom

A signed retirement was committed after `change-administrators`, which the manual says voids it. `admin approve` also signed such a proposal.

## Cause

The signatures cover no authority, and name their signers by index. They stayed valid unless an index moved.

## Fix

The CLI writes the authority's number into the signed nonce. A leader refuses the action after a later change of the administrators, and from version 5 the ledger does. A new digest was rejected, because it would protect no cluster of version 4. `approve` refuses a stale proposal.

An admission has no nonce, and every key's credentials hold its signatures. So only `admin submit` refuses a stale one, by the authority in the file. The API still accepts that, and an action that an earlier CLI proposed, if its signers are a current quorum.

## Test

`TestChangeOfAdministratorsVoidsUnsubmittedProposals` and `TestBoundActionIsVoidAfterAChangeOfTheAdministrators`.

## Cost

A nonce has 7 random bytes instead of 16. `approve` first tries to reach the replicas. A profile must know the current administrators to write a proposal.
