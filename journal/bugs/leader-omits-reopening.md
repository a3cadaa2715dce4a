# A compromised leader omits a reopening, and commits the closing

## Found by

A model, while it designed [the closing of vaults](../closing-vaults.md).

## Symptom

The vault closes at its deadline, although its tenant asked to reopen it. `key reopen` fails, because the SDK confirms the state with two replicas.

## Cause

Only the leader proposes a reopening. Followers sign each step of the delay from their ledgers alone.

## Fix

Open. Administrators must replace that replica within the delay. These options were reasoned about, not built:

| option | outcome |
|---|---|
| A follower that has received the reopening signs no further step, and remembers that in memory | Too weak. A step needs the leader and two followers, so three followers must know. The SDK sends the request to one replica, which may be the leader, and a rolling restart within the seven days would forget it |
| The same with a durable store, and a client that asks every replica | It would work, but is not small: a second store outside the ledger, rules for old and empty disks, and another API contract |

## Test

`TestLeaderCannotOmitAReopening`, an expected failure.
