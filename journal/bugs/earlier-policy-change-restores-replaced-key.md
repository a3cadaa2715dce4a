# An earlier change of approvers restored a replaced spending key

## Found by

A model that tested the clients on real processes.

## Symptom

The addition of an approver was signed offline. Before it was submitted, the leaked spending key was replaced, and the operators attested that. The earlier link was then accepted: the leaked key signed again, and the new one was refused.

## Cause

A link that states a policy starts an epoch, which outranked every link of earlier epochs, whenever those were signed.

## Fix

Holders, the leader and the ledger of version 7 refuse a later epoch with an earlier time and another spending key. The SDK gives such a link the earliest time after the state that it has read, and the API refuses a link that is dated before the record of the current one. [link-order](../link-order.md) has the options, and what remains.

## Test

`TestEarlierPolicyChangeDoesNotRestoreAReplacedKey`, `TestPolicyChangeDoesNotUndoAReplacementThatAwaitedItsSignature` and `TestNoRemovedKeyRegainsARightInAnyOrderOfSignatures` in `internal/replica/apiserver`, and `TestOperatorTakesALinkOutOfTimeOrderOnlyIfItLacksThePreviousOne` in `internal/pool/operator`.

## Cost

One API field, and one scan of the retained records per process. Of two replacements that wait at once, the second now fails and must be repeated. A host whose clock is slow must wait that long after the previous link. If a last resort loses new approvers, and the tenant enrolls another key before the operators have returned them, it must name the approvers again.
