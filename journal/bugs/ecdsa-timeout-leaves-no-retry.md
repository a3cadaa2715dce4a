# The retry that an ECDSA timeout recommended was refused

## Found by

A model that tested the clients and connectors.

## Symptom

After the default timeout, a retry with the printed request ID failed, because its authorization had expired.

## Cause

The timeout and the authorization's lifetime were both five minutes.

## Fix

The default is four minutes, and the error says how long the ID can be repeated.

## Test

`TestOnlyAnECDSAKeyExtendsTheDefaultTimeout` now expects four minutes, and fails without the fix.

## Cost

A first signature that needs between four and five minutes needs the retry, or `--timeout`.
