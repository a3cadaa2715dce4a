# A proposal survived a change of administrators that reused a lost change's number

## Found by

A model that tested the clients.

## Symptom

A proposal was written after an unconfirmed `replace-vrf-key`, which a disaster then lost. `change-administrators` took that change's number, and the proposal was still committed.

## Cause

The [binding](proposal-survives-administrator-change.md) named only the authority's number.

## Fix

The nonce also holds 3 bytes of the digest of the latest change of the administrators. Once the ledger has such a change, the API handler refuses a new action whose bytes differ. `approve` refuses a proposal whose authority lacks that change. The ledger's rule is unchanged, so that a recovery reinstates the same records.

## Test

`TestActionBoundToALostChangeIsVoidAfterAChangeOfTheAdministrators`.

## Cost

A nonce has 4 random bytes instead of 7. Two changes have the same 3 bytes with probability 2^-24. A compromised leader can still commit such a proposal.
