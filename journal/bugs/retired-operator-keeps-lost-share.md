# A retired operator kept its share of a lost reshare

## Found by

A model that tested disaster recoveries with real processes.

## Symptom

An operator was only in the committee of a lost reshare, and then retired. After any number of later reshares it still exported that share, kept its epoch secret, and reported `key_file_needed: true`.

## Cause

An operator asked whether the ledger had reshared such a key only at the end of a reconciliation and after an erasure. But an unrecorded share blocks the erasure of the last secret, and an operator that has left the pool creates no other.

## Fix

Such an operator also runs that review when it receives a certified erasure that covers all its epochs, if its store is current and no review is running. The leader repeats the erasure each minute. The rule of deletion has not changed: two replicas must show a certified outcome of the key that follows the recovery. A lost key has none.

The trigger is not the final erasure alone, because versions 3 and 4 have none.

## Test

`TestRetiredOperatorKeepsTheShareOfALostReshareUntilTheNextReshare` fails without the fix, at versions 4 and 5. `TestRetiredOperatorKeepsTheReshareOfALostKey` shows that a lost key's share stays.

## Cost

While such an operator runs, two queries a minute for each share of a lost reshare, also those of lost keys. The share goes up to a minute after the reshare. As for the ledger's committee, that does not wait for a backup of the reshare.
