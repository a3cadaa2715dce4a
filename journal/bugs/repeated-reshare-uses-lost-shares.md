# Holders used the shares of a lost reshare for its repetition

## Found by

A model that checked clients' histories across recoveries.

## Symptom

After a recovery and a repeated reshare, all 31 holders failed `key check`, and the key did not sign until they had replayed the ledger up to it: 7.6 s with 4,000 keys.

## Cause

A repeated reshare has the lost one's session ID and generation. Signing, possession proofs and dealing took the stored share if those matched.

A review of the other comparisons found a permanent case. A decryption of justifications that ended after the recovery stored the lost share as the ledger's.

## Fix

During a reconciliation, a reshared entry that the replay has not marked needs a lookup, which checks it against the recorded commitments. A possession proof also needs one while the outcome stream is behind, because the operator may not know of the recovery yet. Generation 0 needs none, since its public key identifies it.

A decryption is stored only if the store still awaits the same outcome, and it marks no entry.

## Test

`TestRepeatedReshareSignsDuringAReconciliation`, `TestRepeatedReshareIsProvenBeforeItsReplay`, `TestLostShareIsNotDealtDuringAReconciliation` and `TestDecryptionOfALostReshareYieldsNoRecordedShare` in `internal/pool/operator`.

## Cost

One round trip to a replica in those cases.
