# The outside checker

> **Superseded in part** by [offline-replay](offline-replay.md): sequential replay.

## Bounded memory with the same transition function

Replaying a ledger needs its state: every vault, session and public key, and earlier records for reshares and late headers.

| option | outcome |
|---|---|
| The in-memory store | Holds every record: 9.6 KB per key |
| Pebble | The checker should not share the referee's storage engine. It was linked by accident, through the package of the key-value interface, until the implementation moved; a test now checks the import list |
| A second, smaller state machine | Two copies of the rules that can disagree |
| bbolt in an unlinked, unsynced temporary file | Chosen. Peak memory is 54 MB for 2,000 keys and 60 MB for 8,000 |

Replay is sequential and the cryptography runs on a bounded group of workers. 8,000 keys take 4.5 s and 36 s of CPU, so only about 8 of 32 cores are busy. That limit has not been profiled.

## Every field of an evidence file is verified

`encoding/json` matches names without regard to case, keeps the last of two equal names, and ignores missing fields and `null`, even with `DisallowUnknownFields`. A file could show a reader one operator's name and verify under another. The checker therefore encodes what it parsed and requires the same JSON value back.

The descriptor is one hex field. As JSON it would need 64-bit integers, which JavaScript cannot read exactly, and a cheater may sign any descriptor. The ledger index and time are left out, because the evidence alone cannot prove them.

Changing each byte of the 54 accepted vectors in turn is refused every time. That takes 7 minutes of CPU, so the default test changes two bytes per line and `-exhaustive` does the rest.
