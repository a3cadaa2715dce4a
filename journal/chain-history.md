# Keeping replaced credential chains

> **Superseded in part** by [client-state](client-state.md): replaced chains are kept in the state file.

A lost key pins a link 0 that may exist only on the tenant's hosts, which [overwrote it](bugs/later-enrollment-replaces-lost-chain.md).

## Where to keep them

| Option | Result |
|---|---|
| More entries or fields in the `.chain` file | Rejected: 36c4681 deletes all entries of its tenant when it saves one, and drops unknown fields |
| A file `.chain.history` that only grows | Chosen |

A save writes the history first, with the old and the new chain, so neither a crash nor an earlier SDK loses one. Pending chains are kept too, because another host may have created keys after an activation that this one never saw. The history never decides which keys a client accepts.

## Which one to open

Only the holders know a lost key's pin.

| Option | Result |
|---|---|
| Several openings in one grant | Rejected: released daemons do not decode it |
| A flag that selects the chain | Rejected: the tenant would have to guess |
| One grant per chain, separated by commas | Chosen. They share one signature, which does not cover the opening. The holder's command tries each, so its daemon may be of an earlier release |

If the referee shows that the key pins the ledger's chain, there is one grant. Otherwise the holders also learn the first spending keys of the other chains, which are public keys.
