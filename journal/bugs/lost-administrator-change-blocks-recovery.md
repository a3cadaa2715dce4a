# A lost change of administrators blocked the recovery

## Found by

A model that tested the recovery.

## Symptom

A disaster lost an unconfirmed change of the administrators that their profiles had learned. Every replica then refused the recovery with "the signature of admin is invalid", although its signers were a quorum before and after the change.

## Cause

The proposal took its administrators from the profile. An approval names its signer by index, and the lost change had moved those indices. A profile drops a lost change only once the referee serves.

## Fix

`referee recover` builds the proposal from the authority that most of the addressed replicas follow, and warns of each change in the profile that they lack. The profile keeps the change until `key reconcile --accept-loss`. The signed digest and the replicas' check are unchanged, so nobody gains a permission.

## Test

`TestProfileWithALostChangeOfAdministratorsProposesARecovery` in `internal/testbed/e2e`.

## Cost

One more status request per replica, and the SDK method `ListReplicaAuthorityChanges`.
