# A backup copied three entries a second while the witnesses were absent

## Found by

A model that [reviewed the read leases](../pads-and-workers-review.md), on real processes.

## Symptom

With 16 of 40 witnesses stopped, `referee backup` had copied 1,693 of 3,665 entries after ten minutes. A backup is then the only other copy of the ledger.

## Cause

Such an outage normally leaves uncertified entries, because the leader records the operators as offline. Each page waited 2 s for their certification before it fell back to the certified ones. That is also the archiver's timeout, so it shrank its pages to 16 KiB, and no response was fast enough to enlarge them again. The existing test read one page from a backend that refuses at once.

## Fix

While a replica reports a shortage of witnesses, it serves every page but the last without that wait. The last one still waits, because the shortage may be only that replica's. The same backup now takes 33 s.

## Test

`TestOnlyTheLastArchivePageWaitsForAbsentWitnesses`.

## Cost

One status query per page.
