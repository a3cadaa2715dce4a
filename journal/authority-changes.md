# Replacing keys while the cluster runs

## Problem

The genesis fixed the administrators, the coordinators, the replicas' keys and the VRF key. A departed administrator or a stolen replica key could be removed only by creating a new cluster, which has none of the old keys. One administrator could also run `referee recover`, which can discard records.

## Decisions

The options were compared on paper; only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| What vouches for a change | The previous quorum's signatures and the previous digest | A certified record: the replicas that would certify it may be the ones that it replaces |
| How a client with only the genesis authenticates a replica whose key changed | The server's root certificate carries the changes, on request by TLS server name | An unauthenticated API call and a link message before authentication: two mechanisms, each open to anyone. Always sending them: other TLS clients have lower limits on certificate size |
| How state machines name a node | By its genesis key; the daemon translates to the current key | Looking up the current key at each send and each check of a sender: any missed one is a hole |
| How replicas get a new VRF key | Sealed to each replica's key, inside the change | A key file per replica: five restarts. Deriving it from the referee secret: the compromised replica knows that |
| Which VRF key a session uses | That of its opening | Either key: the leader could choose between two offsets |
| Content of a change | Only what it replaces | All parties: the size grows with the number of coordinators |
| Ordering two `set-address` proposals | The signed proposal time | The expected current address: it needs the network, and a move back makes the older proposal valid again |

Go limits a certificate message to 256 KiB, so all changes together may have 240 KiB. A test fills that with more than 300 replacements of a replica's key, and completes a handshake.

## Wrong guesses

- Changes were to expire like other actions. But nodes accept a change on its signatures, without a clock, so an expired one would leave them on a branch that the ledger refuses. Changes therefore never expire, and a leader commits any that it knows and its ledger lacks, which also repairs a ledger restored from a backup.
- `genesis approve` was to sign the whole genesis. It runs before `init` has generated the VRF key and the coordinators' keys, so that takes a second round. It was first an optional action on the running cluster, which nothing enforced. It is now `genesis sign`, and an unsigned version 3 genesis is refused. An upgraded cluster signs in authority change 1.
- Open sessions were to survive the replacement of a replica's key. A test showed a reshare stalling, because members refused a descriptor that the old key had approved. The leader now aborts and reopens them.

## Limits

- A quorum of former administrators can sign another branch for a party that never saw their removal.
- The referee secret also keys the vault hashes and is not replaced, so a former replica can still test guesses of vault IDs.
- Whoever proposes a VRF key generates it, and could keep it.
