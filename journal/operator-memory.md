# An idle operator's resident memory

## Problem

`scenarios/idle.json` allows each of 300 operators a peak resident set of 30 MB, and measured 33. Only 9 MB of that was private. The rest was the executable, which holds every role: 24 of its 30 MB were mapped, although an operator runs a fraction of them. Package initializers touch pages all over it, and Linux maps 64 KiB around each.

## Options

The largest of 300 operators in the scenario, in MB, one run each, built with `CGO_ENABLED=0`. Each row includes those above it.

| change | peak | private |
|---|---|---|
| None (earlier measurement of the peak) | 33 | 9.4 |
| Collect at 50% heap growth while idle instead of 200%, and unmap the code before the start | 30.7 | 9.1 |
| Unmap it after the start instead, and return the genesis's garbage | 30.4 | 8.5 |
| Unmap the read-only data too | 30.2 | 8.8 |
| Unmap both before and after the start (chosen; two runs) | 26.2, 26.3 | 8.6, 8.7 |

A separate operator executable would have 20 MB instead of 30. It would add a program to the release for about the same figure.

**Unmapping saves no physical memory by itself.** The pages stay in the page cache, shared by all processes of the machine, and only become easier to evict. It makes the resident set say what an operator uses. The real saving is the smaller heap of an idle operator, whose limit falls from 8 MB to about 4.

## Wrong guesses

- The heap seemed to be the place to look. An operator allocates only 4 MB during the whole scenario, and 7 MB of private memory remain with any setting of the collector.
- Unmapping every read-only mapping of the executable would crash a dynamically linked build, whose relocations are in one. A mapping with anonymous pages is skipped.

## Limit

A build with cgo measured 39 to 40 MB with and without the first three changes. On the test machine its file was cached in 2 MiB pages, which the kernel mapped whole. Releases are built without cgo.
