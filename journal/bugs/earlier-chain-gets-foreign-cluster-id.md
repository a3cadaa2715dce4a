# A chain of 36c4681 was saved with another cluster's ID

## Found by

A model that tested the clients, as a lead. Another reproduced it with the SDK's stub replicas. No release had it.

## Symptom

A host had enrolled with 36c4681. It then read its spending key from another cluster, with the same `checkpoint_file` and tenant name, and another certificate. Afterwards it checked no pin in the first cluster.

## Cause

That release's chains name no cluster, so every cluster's client uses them. Binding one to a new certificate saved it with the client's cluster ID, and the first cluster's client then ignored it. A repeated enrollment of the same keys did so too.

## Fix

Saving a stored chain again keeps its cluster ID, also an empty one.

## Test

`TestChainWithoutAClusterIDSurvivesACallToAnotherCluster` in `client` fails without the fix.

## Cost

None. Such a chain applies to every cluster, as it did in 36c4681, so each cluster needs its own `checkpoint_file`.
