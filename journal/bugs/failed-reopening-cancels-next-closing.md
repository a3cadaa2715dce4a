# A failed `key reopen` canceled the next `key close`

## Found by

The model that [let a reopening win a tie](leader-omits-reopening.md), which listed this as the cost.

## Symptom

A replica kept the reopening of an open vault, whose command had failed. A later `key close` took the same sequence, and the reopening canceled it, possibly days after that command had succeeded.

## Cause

The ledger could not tell which of two requests with one sequence was signed first.

## Fix

The SDK gives every closing and reopening a lifetime of 30 minutes, so their expiries order them. From version 7, a reopening wins the tie only if it expires no earlier. A replica keeps the later of two such reopenings.

Using up the sequence with a reopening before each closing was rejected: an aborted `key close` would change the ledger, and every closing would show a false event.

## Test

`TestFailedReopeningDoesNotCancelAClosingThatIsSignedLater` and `TestEarlierReopeningDoesNotDisplaceOneThatCancelsTheClosing` in `internal/replica/referee/closing`.

## Cost

One ledger rule. An interrupted closing with an online key stays valid for 30 minutes instead of 10. If the reopening's host has the slower clock, or runs 0.5.0, a reopening can lose the tie. It then fails, and a repetition cancels the closing.
