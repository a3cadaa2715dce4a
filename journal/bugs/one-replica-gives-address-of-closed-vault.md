# One replica made the client give out the address of a closed vault

## Found by

A model that tested the clients, with a relay that held one replica's key.

## Symptom

`key address`, `key descriptor` and the proxy's `GetAddress` succeeded for a closed vault. A lookup by public key or address also returned an earlier generation.

## Cause

The state is not part of a key's certificate, and [two replicas](../two-replica-reads.md) agreed only on the ledger index. `FindKey`, `GetExtendedKey` and `OpenEthereumAccount` did not ask a second replica at all.

## Fix

The replicas agree on the index and the state together, and those three calls use `GetKey`. A listing's summaries have the state too. Where one differs from the page, the client asks again for that vault. Refusing the page instead would have failed an honest listing during a reopening, because all summaries precede the page.

A repeated create still has one replica's state. No command prints an address from it, and an honest replica refuses it for a closed vault.

## Test

`TestOneReplicaCanNeitherHideNorInventAClosing` and `TestOneReplicaCannotReturnAnEarlierGeneration` fail without the fix.

## Cost

The three calls, and so the signing of a PSBT, take one more round, as `GetKey` does: about 3 ms on loopback.
