# A later listing omitted a disputed key, and said that it was complete

## Found by

Seed 8258 with `--disaster`, at 10b1c2f2. A model read its log.

## Symptom

A client got a disputed key at the moment of a disaster. The listing before the recovery named it, but a listing 16 s later did not, and was complete.

## Cause

A key without a certified record is listed if more than f operators report it, and a pending share alone did not count as unconfirmed. Of four members, one was absent, one lost its disk, and one completed its retirement after the recovery and was down. A removed operator does not count as silent, so one report remained. With 31 members, that takes 11 of the 21 that have synced the key. A lost reshare had the same gap.

## Fix

A key or reshare with at most f reports is unconfirmed if the operators that did not respond, including retiring and retired ones, could raise its count above f. The list then says that it may be incomplete. Once they run, it has the key.

## Test

`TestListingIsIncompleteWhileARetiredHolderCouldConfirmAKey` and `TestReportBelowTheLimitIsUnconfirmedOnlyIfAnOperatorHasNotResponded` fail without the fix. The seed passes at b0e94159 with the fix, and has another schedule by now.

## Cost

The replica does not know the committee of a lost session, so it counts every stopped retired operator. With ten of those, each share of a session that issued no key makes the list incomplete. That blocks no recovery.

## What failed

**Open:** a key that no responding operator reports leaves the list complete, because its holders have all lost their disks, or have retired and stopped. To cover that, more than f stopped retired operators would have to make every list incomplete. Their number only grows, and nothing tells those that hold a lost key from the others. `TestKnownIssueListingOmitsAKeyThatOnlyStoppedRetiredOperatorsHold` is an expected failure.
