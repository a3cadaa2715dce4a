# An operator on a slow link discarded batches that had arrived

## Found by

A model that tested slow links.

## Symptom

Of eight operators with empty disks behind links of 256 to 512 kbit/s, six had no share after 100 s, although they had received 3 to 6 MB.

## Cause

A batch that exceeded [its limit](operator-catch-up-livelock.md) kept arriving and shared the link with its replacement, and was then discarded.

## Fix

A late batch with outcomes is taken if nothing has been committed or rewound since its request.

That alone left one or two of the eight without a share, because a batch of 64 outcomes outlasted its limit and its link. So the replica now sizes the batches, which needs no new field. A stream starts at 32 KiB. The size doubles if the request after a full batch comes within 1 s, and halves if it takes over 3 s. Extending the limit for as long as bytes arrive was rejected: a closed link would still lose a whole batch, and a replica could send slowly on purpose.

In one run, all eight had shares after 10 s. In an idle cluster, those at 384 and 512 kbit/s received their backlog once, 3.3 MB. With a create every 5 s the links carried about three times the stored shares' bytes. The sessions' own traffic is the likely reason, which was not measured.

## Test

`TestAbandonedBatchIsStoredWhenItArrives` and `TestBatchSizeFollowsTheSpeedOfTheLink` fail without the respective part.

## Cost

A replica that has timed out can still supply the next batch, if it is faster than its replacement. A new stream needs five more round trips to reach the full batch size.
