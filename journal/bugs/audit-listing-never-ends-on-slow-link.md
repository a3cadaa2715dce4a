# An audit listing never ended on a slow link

## Found by

Two models, which tested the clients and signing.

## Symptom

Below about 2.5 Mbit/s, `signature list` of 500 or more events printed nothing, with any timeout.

## Cause

The SDK asked all five endpoints for 500 events at once, and canceled the calls after 5 s. The responses shared the link, so none completed, and the next round was the same.

## Fix

Pages start at 8 events and follow the link's speed, as those of `ListKeys` do. A round that times out returns to 8.

A longer timeout after each failed round was not built: it would also delay the retry after an outage.

## Test

`TestAuditListingEndsOnASlowLink`, for a link that is slow from the start and one that becomes slow. The first case fails without the fix.

## Cost

A page has at most 250 events instead of 500, and the first three are smaller, so a fast link needs more round trips. Not measured. Five pages of 8 events must still arrive within 5 s, which by calculation takes about 60 kbit/s.
