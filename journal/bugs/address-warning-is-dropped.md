# `key address` omitted its warning when the check failed

## Found by

A model that tested the clients.

## Symptom

With one of two endpoints down, the command printed an address that no spending key could spend from, and no warning.

## Cause

It ignored the error of `GetSpendingKey`, which needs two replicas.

## Fix

`key address` and `key list --chain` warn that the check failed, with the cause. The answer of one replica was rejected, because it could suppress the warning.

## Test

`TestKeyCommandsPrintOneJSONLineAndWarnAboutAnUnreadSpendingKey`.

## Cost

None.
