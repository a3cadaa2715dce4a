# A running client ignored its host's enrollment

## Found by

A model that tested the clients.

## Symptom

A service that ran while its host enrolled accepted keys with another party's pin, or refused those of a later enrollment. A host that enrolled during the delay accepted new keys without a pin until it asked for the status. Without `checkpoint_file`, the enrollment saved no chain.

## Cause

The `.chain` file was read once. Only `GetSpendingKey` ended the pending state. The path was derived from `checkpoint_file` alone.

## Fix

The client reads the file before it returns a key, and empties its key cache when a chain changes. While its chain is pending, it asks two replicas about the enrollment before it accepts a key that is newer than their last answer. A profile without `checkpoint_file` keeps the chain beside itself.

## Test

`TestRunningClientFollowsTheChainFile`, `TestPendingChainRefusesAnUnpinnedKeyAfterTheDelay` and `TestProfileWithoutACheckpointFileKeepsItsChain` in `client`.

## Cost

Up to two reads of a small file per key, and during the enrollment delay one more round of requests per new key; not measured.
