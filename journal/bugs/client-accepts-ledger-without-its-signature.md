# A client accepted a ledger that had lost the record of its signature

## Found by

A model that tested the clients and connectors.

## Symptom

After a last resort, `key get` succeeded with a profile that had verified a lost record.

## Cause

`Sign` took no pin, so the client could not prove that the record's checkpoint extended its own, and pinned nothing.

## Fix

`Sign` takes a pin, which the leader checks before the record, and returns a proof that covers the record. A second call after the signature would need no new field. But it costs a round trip, and its failure would leave a choice between withholding a signature and not pinning it.

Release 0.5.0 refuses unknown fields, and clients are upgraded first. After that refusal the client repeats the call without the pin, and fetches the proof separately.

## Test

`TestSignPinsTheLedgerOfItsRecord` and `TestSignIsRefusedOnALedgerThatLacksItsPin` fail without the fix. A current client signed 105 times at a cluster of 0.5.0, and pinned each record.

## Cost

A client whose pin the ledger has lost no longer signs with a cached key. No change of latency showed beside the noise of a loaded machine, where medians ranged from 16 to 51 ms for both versions. At 0.5.0 a signature takes three more round trips.
