# The simulation waits for a fork that no operator can see

## Found by

Seeds 8388 and 9873 of 10,000, at 7f0e0b09. A model read their logs.

## Symptom

"expected within 1m30s that an operator detects the fork".

## Cause

In both seeds, one replica withdrew within 130 ms of the attack, and the others kept serving one ledger. So the second branch probably never got three signatures, which an operator's proof needs. The manual covers that case, but `runFork` assumes two certified branches. The missing signatures were not traced.

## Fix

Open. The simulation should then empty the withdrawn replica's disk, as the manual says, and fork again.

## Test

`TestSimulationEndsAForkOfOneReplica` is an expected failure. It needs the seed's schedule, which any change of timing can alter.
