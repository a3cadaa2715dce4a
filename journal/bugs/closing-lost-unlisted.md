# A vault that a client had seen as closed reopened, and was not listed

## Found by

A model that checked histories of requests.

## Symptom

The replicas were cut off from the operators while a closing delay ended, and `GetKeys` returned `closed`. After a recovery at protocol version 5, the vault was open and the list was "complete".

## Cause

The state was readable from its commit on, as [verdicts](verdict-lost-unlisted.md) had been.

## Fix

From version 5, a response with the state `closed` waits for the [quorum](../confirmation-quorum.md), unless a recorded backup holds the closing. Answering `closing` instead was rejected: a restarted replica would then contradict an earlier read.

The console and the text of a refusal, such as that of `GetAddress`, still name the state at once.

## Test

`TestVaultIsShownAsClosedOnlyOnceARestoreKeepsThat` fails without the fix. `TestClosingThatReachedNoOperatorIsListed` is an expected failure for the closing that no read has confirmed.

## Cost

If too few operators have confirmed a closing since the replicas started, and no recorded backup holds it, reads of that vault are refused as retryable. So is a page or batch that contains it. The latency was not measured.
