# A refused reshare of a closed vault added a record

## Found by

A model that tested the clients.

## Symptom

The first `key reshare` of a closed vault was refused, but committed a `RequestRedraw`.

## Cause

Only the session checked for the closing, after the request was committed.

## Fix

The leader refuses a new request for a closed vault before it proposes it. That needs no ledger rule, so it protects version 4 too. A request that races the closing is still committed, without effect.

## Test

`TestRefusedRedrawOfAClosedVaultAddsNoRecord` in `internal/replica/referee/closing`.

## Cost

One more row read per requested reshare.
