# `key check` missed the holders that only the leader lacked

## Found by

A model that tested the replicas under [partial partitions](leader-cut-from-operators-refuses-signatures.md).

## Symptom

`key check` called a key unusable that signed. The check before a repeated repair uses the same count.

## Cause

Only the leader sent challenges.

## Fix

After 500 ms, the leader sends each follower a `RelayedChallenge` for the holders that it still awaits. Those now include any that the ledger shows online. The followers return each response as a `RelayedProof`, which the leader verifies. It ignores an invalid one, so a follower can neither blame nor hide a holder. A holder that has lost its share and its link to the leader therefore shows as silent.

A follower builds the challenge from its own ledger, and draws no conclusion from the response, since the leader chose the nonce. It refuses the nonce of a check of its own. Otherwise a leader and one operator, which knows that nonce, could make an honest holder's proof for another key count as a failure.

Operators already answer any replica. A follower of an earlier release discards the message.

## Test

`TestKeyCheckCountsHoldersThatOnlyTheLeaderLacks` was the expected failure. `TestForgedRelayedProofsNeitherBlameNorHideAHolder` and `TestFollowerRelaysNoChallengeWithTheNonceOfItsOwnCheck` cover a faulty follower and leader.

## Cost

Two message types, and four more challenges for each holder that takes over 500 ms. A check waits its whole 3 s for a holder whose absence the ledger has yet to record.
