# The second checker refused all evidence of protocol version 6

## Found by

A model that read the specification against the code. No release had it.

## Cause

`docs/protocol.md` and `interop/checker` allowed descriptors of versions 1 to 5. Version 6 changed no session format, so neither was edited. The published evidence vectors had only versions 1 to 3, and no test gave that checker the evidence of a running cluster.

## Fix

Both accept version 6. The generator of the vectors adds four cases of `protocol.LatestVersion`, so the next version fails `TestPublishedFilesMatchTheGenerator`, and then the checker's tests, until that knows it.

## Test

Two of the new vectors fail in `interop/checker/checker.test.ts` without the fix.
