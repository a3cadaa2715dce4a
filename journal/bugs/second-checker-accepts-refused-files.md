# The TypeScript checker accepted files that `keyforge-verify` refuses

## Found by

A model that compared the two checkers.

## Symptom

Evidence with `"authority": []` passed. So did a key file with any `curve` or `descriptor`.

## Cause

The checker read an empty list as an absent one, and its pin check never read the other two fields.

## Fix

It refuses an empty `authority`, which `docs/formats.md` now says. It compares `curve` with each open record, and each descriptor's session, curve and pin with the records. It still verifies no key record, so it does not notice a changed member in a descriptor.

## Test

Two tests in `interop/checker/pins.test.ts` fail without the fix.

## Cost

None.
