# A recovery did not wait for the holders of erased closings

## Found by

A model that tested recoveries with a round-trip time of 200 ms.

## Symptom

A pool had grown from 31 to 76 operators. A recovery from an outdated backup reopened 322 of 1,000 vaults whose shares were erased, although every operator responded.

## Cause

The recovery continued 3 s after a quorum of the pool had returned its records. Only a key's holders store its [erased closing](erased-vault-reopens.md). The other operators finished after one page and formed the quorum, while the holders needed 16 pages.

## Fix

A collection that includes erased closings also waits for each operator that has sent a page but not its last one, for up to two minutes from its start. No ledger rule has changed.

## Test

`TestRecoveryWaitsForASlowHolderOfErasedClosings` fails without the fix. `TestHolderThatWithholdsErasedClosingsDoesNotBlockTheRecovery` covers the limit, and has the expected failure for a closing that nobody has returned by then.

## Cost

A faulty operator can delay a recovery from an outdated backup by two minutes. Other recoveries do not wait longer.

## What failed

A limit that each page renews was rejected, because a faulty operator could then delay the recovery indefinitely. So a closing that no holder returns within two minutes is still only listed. A page holds 64 closings, which gives at most about 38,000 for each holder at 200 ms.
