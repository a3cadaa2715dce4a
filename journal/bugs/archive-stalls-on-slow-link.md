# An archive with a backlog never advanced on a slow link

## Found by

A model that tested the restore with real processes.

## Symptom

At 5 Mbit/s, an archive that was 500 keys behind stored nothing in 130 s, and kept the link full.

## Cause

A page of 4 MiB had to arrive within a timeout that doubled only while all five links had a penalty of 10 s. Five timeouts of 4 s do not fit into that, so it stayed at 4 s.

## Fix

After a timeout the archive asks for pages of 16 KiB, and doubles their size after each response that takes under half the timeout. The timeout doubles whenever most links have exceeded it, whatever their penalties. That covers one large entry, and replicas of earlier releases, which ignore the size.

Counting received bytes as progress was rejected here: one replica could then hold each of its turns for minutes.

## Test

`TestBacklogIsCopiedOverASlowLink`, with replicas that honor the size and with ones that do not, fails without the fix. `TestArchivePageEndsAtMaxPageBytes` covers the replica.

## Cost

`ReadArchivePageRequest` has the new field `max_page_bytes`. After a timeout, eight pages are smaller than before. Not measured. While the replicas run an earlier release, a backup without `--follow` over a slow link can need a longer `--timeout`.
