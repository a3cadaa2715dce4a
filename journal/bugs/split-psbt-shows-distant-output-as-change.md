# A transaction in five PSBTs moved 6 bitcoins out of reach as change

## Found by

A model that tested the review with PSBTs of a hostile author.

## Symptom

One transaction spent five deposits of 1 bitcoin, and 1 that its author had deposited at `m/0/2000000000`, to `m/1/2000000000`. Each of five PSBTs marked four deposits as finalized. Every review showed a payment of 0.

## Cause

[The earlier fix](small-deposit-hides-change.md) let an output be change if the inputs near it held half of what *this PSBT* signed.

## Fix

Outputs beyond index 100,000 are change only up to the amount of the signed inputs within 100,000 indices below them, or above them. Hiding an input can only lower that amount.

| other option | why not |
|---|---|
| Weigh all inputs, and keep the half | It passes the report's case. But each transaction still doubles the distant amount, so 546 satoshis become 6 bitcoins in 21 transactions without a payment |
| A fixed bound of 100,000 | Simplest, but a wallet that has used more change addresses would see all change as payments |

## Test

`TestSplitTransactionShowsDistantOutputAsPayment` and `TestDistantChangeIsLimitedToTheAmountOfDistantInputs` in `internal/chain/bitcoin`. The second replaces `TestSmallInputAtADistantIndexMakesNoOutputChange`, which expected 1.5 bitcoins of change for a distant input of 1.

## Cost

Beyond index 100,000, change that exceeds the recent inputs shows as a payment. Each approved transaction can still move change 100,000 indices further, since Keyforge does not know which addresses a wallet has used.
