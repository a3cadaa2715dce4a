# A lagging replica adopted an authority change that the ledger rejected

## Found by

A model that tested the administrators' tools.

## Symptom

`admin replace-node-key` with an archivist's certificate exited with 1 while one replica was on an empty disk. Every node followed the change nevertheless. The ledger could commit neither it nor any later one, and so kept counting a removed administrator's signature.

## Cause

A replica adopts a signed change by itself, so that a leader cannot block its replacement. It checked the new keys against its own ledger, which lacked the archivist. Peers check only the signatures, so the ledger had a rule that the nodes lacked.

## Fix

- The SDK first sends the change to every endpoint without its signatures. If two replicas report a reused key, it fails, and no replica can adopt the change. One report is not enough, because a replica could then block its own replacement.
- From version 5, the ledger commits every change that nodes follow, and only the API refuses a reused key. Selecting version 5 releases a ledger that is already blocked.
- A replica does not reject a change that it follows.

Refusing the change on a replica that has not rejoined was rejected: after the loss of three replicas' keys, no replica can rejoin before the change. If fewer than two current replicas respond within 2 s, or a caller uses the API without the SDK, a lagging replica can still adopt a change with a reused key. From version 5 it is then committed, and can be replaced.

## Test

`TestLaggingReplicaDoesNotAdoptAChangeWithAReusedKey` and `TestVersion5CommitsAnAdoptedChangeWithAReusedKey`.

## Cost

An authority change takes one more round trip, or up to 2 s while several replicas do not respond; not measured. One ledger rule is dropped at version 5.
