# A small deposit let a PSBT hide the vault's coins as change

## Found by

A model's [review](../custody-review.md), by reading.

## Symptom

A PSBT that spent 1 bitcoin at `m/0/5` and 546 satoshis at `m/0/2000000000` showed an output at `m/1/2000000000` as change. No wallet scans that far. A person would see the path, but the manual's policy service, which limits the payments and the fee, would approve any amount.

## Cause

Change could lie 100,000 indices beyond the highest input, and whoever writes PSBTs knows the descriptor, so it can fund any index.

## Fix

The inputs that are near the change's index must hold half of the amount that the vault signs. To hide coins, their author must now add as many of its own.

## Test

`TestSmallInputAtADistantIndexMakesNoOutputChange` in `internal/chain/bitcoin`.

## Cost

In a vault with over 100,000 change addresses, a spend of mostly old coins shows its change as a payment. Each approved transaction can still move change 100,000 indices further.
