# `Sign` retried beyond its five minutes

## Found by

A model that tested the clients.

## Symptom

Without a cached key or a deadline, `Sign` outlasted an outage of 330 s, and then signed.

## Cause

The limit started with the authorization, after the reads of the key and the salt.

## Fix

It starts with the call.

## Test

`TestSignWithoutACachedKeyEndsAfterFiveMinutes` in `client` fails without the fix.

## Cost

One more timer per call.
