# An operator on a slow link discarded batches that had arrived

## Found by

A model that tested slow links.

## Symptom

Of eight operators with empty disks behind links of 256 to 512 kbit/s, six had no share after 100 s, although they had received 3 to 6 MB.

## Cause

A batch that exceeded [its limit](operator-catch-up-livelock.md) kept arriving and shared the link with its replacement, and was then discarded.

## Fix

A late batch with outcomes is taken if nothing has been committed or rewound since its request.

**Partly open.** In two runs, two and one of the eight still had no share after 100 s, and the finder's script still fails, for one operator at 256 kbit/s. The replacements' batches still take most of the link, and the congestion closes links. Smaller batches would end that. They were not built: the limit keeps doubling, so the rest is a slowdown, and a request has no field for a size.

## Test

`TestAbandonedBatchIsStoredWhenItArrives` fails without the fix. The rest has no expected-failure test, because it needs real TCP congestion.

## Cost

A replica that has timed out can still supply the next batch, if it is faster than its replacement.
