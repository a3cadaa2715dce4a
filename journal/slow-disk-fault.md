# The slow-disk fault

## Problem

A leader whose syncs hang stopped all issuing, and no scenario could reproduce that. The fault must start and end on a
running production binary, without privileges.

## Options

Only the last was built.

| option | drawback |
|---|---|
| Wrap the store's file system | A hook in the product, which also misses syncs of other files |
| FUSE, dm-delay or a cgroup limit | Needs a mount or privileges |
| ptrace | Interferes with the `pause` fault and with Go's signals |
| seccomp user notification | Needs Linux 5.19. Reads and unsynced writes stay fast, and concurrent syncs do not queue |

Every intercepted sync makes a round trip through the testbed, so only the roles that a `slow-disk` fault can select
are intercepted.

## Figures

One run with 40 operators at three keys a second, with the replication of bc3c82c:

| fault | median create, ms |
|---|---|
| Interception without a delay | 24 |
| 100 ms on all replicas | 223: two commits in sequence |
| The leader's syncs hang for 3 s | 2,354 |
