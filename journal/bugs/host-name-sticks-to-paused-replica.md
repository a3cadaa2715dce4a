# A host name with several addresses always reached the first

## Found by

A model that tested the clients.

## Symptom

Every connection to the name went to the first address that accepted TCP, even if its replica was paused. A create then timed out after 12 s; it now takes 0.4 s.

## Cause

Each dial tried the addresses in the resolver's order, and the kernel of a paused process accepts connections.

## Fix

Each dial of one `HOST:PORT` starts at the next address. The SDK's links to one name thereby reach different replicas. Links between nodes use the same dialer.

## Test

`TestSuccessiveDialsReachEveryAddressOfAHost` in `internal/network/netdial`.

## Cost

A dial after the first takes 100 ms longer for each unreachable address that it tries before a working one.
