# The proof that a key file may be destroyed

An operator that had left the pool inferred the permission from its own empty key file. A restored older file is empty too early, and one with an unregistered epoch never is. The missing fact is in the ledger: no later epoch was registered.

| option | result |
|---|---|
| Three replicas confirm that statement, as they do a registration | Works at version 4. But three replicas could then have a live secret destroyed, where an erasure takes four, and the answer is no record |
| Compare the certified erasure with the registration's epoch | The registration of a removed operator has none, and earlier builds compare it byte by byte |
| **A last `EraseEpoch`, for the epoch 2³² - 1** | Chosen. It needs no new message or record kind, and takes four signatures |

From version 5, the ledger accepts that record once the operator is retired or ejected, and every epoch that it registered is erased. Each of those erasures has already waited for a recorded backup, so the last one needs none. It covers unregistered epochs, because an erasure covers all lower numbers.

The daemon also requires that its store is current, and holds no unrecorded or pending share. It keeps the proof in memory only, so after a restart or a restore the answer is "keep" until the leader sends it again.

The cost is one record per removed operator, and that a cluster at version 3 or 4 never gives the permission. Its daemons still erase their secrets.
