# A compromised leader omitted a reopening, and committed the closing

## Found by

A model, while it designed [the closing of vaults](../closing-vaults.md).

## Symptom

The vault closed at its deadline, although its tenant had asked to reopen it. `key reopen` failed, because the SDK confirms the state with two replicas.

## Cause

Only the leader saw a reopening. Followers signed each step of the delay from their ledgers alone.

## Fix

A replica keeps each valid reopening until its ledger decides it, and signs no step of that closing. Every second it repeats the request to the other replicas, which verify it and do the same. An honest leader proposes it. The SDK sends a reopening to every endpoint once it has failed or taken a second, and reads the public key from two replicas, so that one cannot hide the vault.

Two objections had kept this from being built. A step needs only two followers, but the repetition reaches all four, and also refills an empty disk. A durable store seemed large, but is one row beside the Raft log. It needs no rule for old disks, because the ledger's sequence shows whether a request is obsolete.

The request must reach one honest replica, and the tenant must be able to read the vault's sequence. A leader that blocks all reads for the whole delay prevents that.

The leader could also omit the reopening of an open vault, and commit the tenant's own interrupted closing with the same sequence. Replicas now keep such a reopening too, and from version 6 the ledger lets it win that tie. Reporting the closing's first step as expired was rejected: it needs no rule, but fails if the step is committed before the reopening has been relayed. The cost is that a `key reopen` which failed can cancel the next `key close`, which then says so.

## Test

`TestLeaderCannotOmitAReopening` and `TestOmittedReopeningSurvivesARestartOfAllReplicas` in `internal/replica/referee/closing`, and `TestOmittedReopeningReachesEveryFollower` in `internal/replica/apiserver`. Two more show that neither a forged request nor a revoked certificate's prevents a closing. `TestLeaderCannotOmitTheReopeningOfAnOpenVault` covers the tie.

## Cost

One message type, which earlier releases discard with a warning. Nothing is stored or sent for a reopening that commits within a second. Under a faulty leader the vault stays `closing`.
