# Two overlapping commands made exports fail during an outage of the witnesses

## Found by

A model that tested the ledger's records and exports.

## Symptom

`key export` and `ledger export` failed with that profile, although the replicas served both.

## Cause

The state file listed an unconfirmed checkpoint. Every later call first confirmed it with `ListVerdicts`, which needs the read lease.

## Fix

`only_pin_proof` asks for the proof alone, without the lease. Dropping the lease by itself would be wrong: a replaced cluster could confirm one checkpoint and its successor the other. So the client accepts such proofs only if all lead to the same checkpoint, as they do in an outage. Otherwise it repeats them with the lease.

## Test

`TestOverlappingProcessesLeaveExportsAvailableWithoutAReadLease` fails without the fix.

## Cost

While the ledger grows, a confirmation can take up to twice the requests. At a cluster of 0.5.0, it still needs the lease.
