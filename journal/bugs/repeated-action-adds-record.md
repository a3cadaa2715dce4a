# A repeated selection or exemption added a record

## Found by

A model that tested the clients.

## Symptom

Each run of `set-protocol-version` or `exempt-keys` was recorded, although it changed nothing.

## Cause

The ledger recognizes a repetition by the action's digest, and each run signs a new nonce.

## Fix

The leader's API answers a valid action whose effect the ledger has with "already in effect", after the operators' confirmation. It handles such actions one at a time, so twins add one record. The ledger's rules are unchanged.

`set-address` and `choose-branch` still record each run, because that record has an effect which the leader cannot rule out:

| command | effect of another record |
|---|---|
| `set-address` | It voids every earlier proposal for the node. Otherwise an interrupted move could arrive after the administrators had set the old address again, and been told of success |
| `choose-branch` | An operator follows each choice once. One that has stopped at a fork since then needs another, and may be unreachable when the command runs |

Resubmitting one proposal of either adds nothing.

## Test

`TestExitStatusMatchesTheLedger` in `cmd/keyforge`, and `TestOnlyValidActionsWithAPermanentEffectAreRedundant` in `internal/replica/ledger`.

## Cost

Selections and exemptions wait for each other's commit.
