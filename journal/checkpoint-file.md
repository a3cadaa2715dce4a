# The checkpoint file

> **Superseded in part** by [client-state](client-state.md): the checkpoint is kept in the state file, under the same rules.

Several processes share one file. It only advances along one ledger, or is reset on purpose.

- **Each attempt of a pinned call reads the file.** If it holds a checkpoint that this process has not confirmed, the process first asks the same replica to prove that one and its own, the largest last. A request carries one pin, so that takes two requests, which concurrent calls share.
- **A save needs no network,** because the referee may just have failed. It keeps a smaller checkpoint that it has not confirmed under `unconfirmed`, and the next process confirms and drops it. The list holds the eight largest. A dropped one matters only if it was lost, was saved after the last call of all nine later writers, and they saw a restored ledger.
- **A reset writes the accepted ledger's checkpoint and a random `reset_id`.** A process saves over a new ID only after it has confirmed that file and its own checkpoint.
- **A reset drops no checkpoint of the accepted ledger.** It reads the checkpoint that it writes under the file's lock, which covers earlier saves. After the write it reads and saves one more, which covers the calls that returned before the write. A later call finds the new ID after its response, and confirms it before it returns. If that last read fails, so does the reset.
- **A call that ends after `Close` has saved fails** with `ErrClosed`.
- **A running process does not follow a reset past its own lost checkpoint.** It holds keys of the lost ledger, and so may its program. It needs `ResetCheckpoint` or a restart.

Earlier releases ignore both fields, and drop them when they save. They also still overwrite a smaller checkpoint.

Rejected: confirming the file inside the save, which loses the checkpoint exactly when the referee is lost.
