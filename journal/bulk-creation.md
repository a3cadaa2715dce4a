# Bulk creation

## Problem

A custodian creates 100,000 keys from a spreadsheet. The run takes minutes to hours, so it will be interrupted. It saturates the pool while live requests continue. A key is permanent, so a misread line cannot be undone.

All figures are from a 300-operator development cluster on 12 cores of a shared machine with a load average of 100 to 200. Compare them only with each other.

## Resumption

| option | cost of resuming | failure mode |
|---|---|---|
| No local state: repeat every request (chosen) | 33 s, 151 CPU seconds and 99 MB for 100,000 existing keys | None. Creation is idempotent, and the last run prints every key |
| Skip the lines that were printed | None | Output is spread over runs, and a stored offset is wrong once the file is edited |

The second needs no code: it was run by passing the rest of the file. Verification is 83% of a listing's CPU time, so skipping it would be the only large gain, and the command would then print keys that nobody checked.

## The 100,000-vault run

The file had a BOM, CRLF, semicolons and 10,000 IDs with leading zeros. The client was ended by SIGKILL after 6,723 and 13,264 keys and by SIGTERM after 56,836, and repeated with the whole file. Four runs on the rest of the file followed, three of them ended by SIGKILL. The cluster was then restarted on a newer build, and a last run read the whole file.

It printed 100,000 distinct keys in file order. Every line of every earlier run agreed with it, as did `key list`. `keyforge-verify ledger` accepted the ledger, which had no aborted session.

## Live requests

During the first 57,000 keys, an SDK client created two keys a second: p50 299 ms, p99 661 ms, at most 1,002 ms, and no failure in 1,141 requests. Its p50 before the run was 58 ms.

To isolate the priority, a build with `LowPriority: false` ran alternately with the real one, three times, with eight `key create` commands each:

| bulk requests, 2,048 at once | live latency in each round |
|---|---|
| Low priority | 0.35-0.60 s, 0.34-0.66 s, 0.49-0.81 s |
| Normal priority | 5.8-6.3 s, 7.5-8.0 s, 7.2-7.8 s |

The default of 64 at once gave 0.19-0.32 s in the first round, but up to 1.9 s and 2.6 s in the others. Those began a second after a normal-priority run was killed, so its backlog is the likely cause; that was not checked.

## What was wrong

| finding | change |
|---|---|
| A resumed run averaged existing and new keys, and estimated 2 minutes where 13 remained | The rate covers the last 10 s |
| The SDK's cache of 50,000 keys was filled and never read | Commands cache one key: 415 MB became 87 MB in a listing |
| A header such as `Vault Name` became a key | A first line that is a usual column name, or the only one without a digit, is refused |
| A file of 60 million short lines was split before any limit applied, and was killed after 20 s | Lines are counted first: 1.7 s |

Of 80 generated variants of three sample files (encodings, delimiters, titles, blank rows), 59 gave the expected vaults, 21 were refused with the cause, and none was misread.
