# A replica's bytes and packets per key

## Problem

On two-core machines, the five replicas stopped the fleet at 240 to 350 keys a second, with half of their busy time in the kernel. A follower sent about 150 KB per key, and handled 4,000 to 6,000 packets a second.
