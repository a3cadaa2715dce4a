# A leader that lacked some operators refused their keys

## Found by

A model that tested the replicas under partial partitions.

## Symptom

14 of 56 operators reached every node but the leader. It kept leading, and refused to sign or reshare 7 of 100 keys. `key check` called them unusable, and `status` showed nothing.

## Cause

The leader counted holders by its own links, although they sign and deal through a coordinator.

## Fix

A holder is unreachable only if the ledger also shows it absent, which needs three observers. `status` names the operators that only the leader has lacked for 10 s.

`key check` [needed a fix of its own](key-check-needs-links-to-the-leader.md).

**Open:** a disputed session fails while more than f of its members do not reach the leader. Two fixes were rejected:

- A handover whenever more than f operators are missing would let 11 faulty operators of a large pool [force endless handovers](operators-force-endless-handovers.md).
- Relays for operators would let each of them hold megabytes of tunnels at every replica.

## Test

`TestHoldersThatOnlyTheLeaderLacksSignAndReshare` and `TestStatusNamesOperatorsThatOnlyTheLeaderLacks` fail without the fix, and the finder's script passes. `TestDisputedReshareIncludesHoldersThatOnlyTheLeaderLacks` is an expected failure.

## Cost

When holders really fail, the refusal, and the abort of a session that has too few members, wait until the ledger has recorded that.
