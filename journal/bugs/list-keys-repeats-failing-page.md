# `ListKeys` never shrank a failing page

## Found by

A model that tested the clients.

## Symptom

If every connection broke during a large page, the listing never ended.

## Cause

Only a successful page changed the page size.

## Fix

Each failed attempt divides it by four, down to 8 keys.

## Test

`TestKeyListingEndsAlthoughEveryConnectionBreaksDuringALargePage` in `internal/replica/apiserver`.

## Cost

A few smaller pages after a failover.
