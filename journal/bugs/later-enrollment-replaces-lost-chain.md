# A later enrollment replaced the chain that lost keys pin

## Found by

A model that fixed [the opposite case](lost-chain-grants-export-of-later-key.md). Another reproduced it on a cluster.

## Symptom

A recovery lost a chain's activation and keys that pin it. A host then enrolled other keys. Its `authorize-export --public-key` for a lost key printed a grant that all holders refused, or failed if the recovery key differed.

The error for a key of the later chain told other hosts to delete the lost one. A host that had not seen the activation got no remedy.

## Cause

The `.chain` file holds one chain per tenant, and a grant one opening.

## Fix

A host keeps [every chain](../chain-history.md) in a second file, and issues a grant for each one with the recovery key. `share export` tries them in turn.

No error advises a deletion. If a key pins another chain than the host's pending or lost one, `key reconcile --accept-loss` resets the checkpoint before it fails, so that `spending-key enroll` can follow.

## Test

`TestLostKeyIsGrantedAfterTheEnrollmentOfALaterChain` and those of `chain_history_test.go` in `client`, and `TestHostWithALostChainEnrollsTheLaterOneAndKeepsBoth` in `cmd/keyforge`.

## Cost

Up to two more file writes per enrollment. A host with several chains of one recovery key waits up to 5 s for a referee that is down.
