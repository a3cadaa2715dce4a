# The proxy took a null cursor for the start

## Found by

A model that tested the proxy's documented errors.

## Symptom

`"after": null` repeated every event. `"path": " "` selected the vault's own address, and `"merkle_root": "0x"` BIP 86.

## Cause

`after` was exempt from the check for empty and null values, although only `ListKeys` can return an empty `next`. The check compared only with `""`.

## Fix

Null and blank values are refused in every field, as is a Merkle root without digits. Only `ListKeys` accepts `"after": ""`.

## Test

`TestAmbiguousRequestIsRefusedBeforeAnyCall` in `internal/tools/proxy` fails without the fix.

## Cost

A caller that starts its events with an empty `after` must omit the field, or send `"0"`.
