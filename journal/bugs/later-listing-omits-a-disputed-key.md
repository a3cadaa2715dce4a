# A later listing omits a disputed key, and says that it is complete

## Found by

Seed 8258 with `--disaster`, at 10b1c2f2. A model read its log.

## Symptom

A client got a disputed key at the moment of a disaster. The listing before the recovery named it, but a listing 16 s later did not, and was complete.

## Cause

A key without a certified record is listed if more than f operators report it, and a pending share alone does not count as unconfirmed. Of four members, one was absent, one lost its disk, and one completed its retirement after the recovery and was down. A removed operator does not count as silent, so one report remained. With 31 members, that takes 11 of the 21 that have synced the key.

## Open

No fix was attempted. Counting each stopped retired operator as silent would make most listings incomplete for ever. The first listing has the key, and the manual says to start retired operators.

## Test

`TestKnownIssuesOfDisasterSeeds` is an expected failure.

## Cost

None.
