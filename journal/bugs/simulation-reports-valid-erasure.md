# The simulation reported a forged retirement of an epoch that was valid

## Found by

Seed 7698 with `--disaster`, at 10b1c2f2. A model traced its records.

## Symptom

The simulation reported that the attack `commit-erasure` of a lying leader had succeeded.

## Cause

The check was wrong, not the product. At ledger size 169, the attack proposed to retire epoch 4 of `operator-4`, which was its latest one in the leader's view. The registration of epoch 5 was ahead of it, and got index 174. At index 177, no open session and no current generation named epoch 4, so an honest leader would have proposed the same record. The attack counted any accepted record as a success.

## Fix

An accepted `RetireEpoch` is a success unless `isEpochRetirable` finds it valid at its index. That reads the earlier records and their sessions, and uses neither the ledger's rules nor its reference counts. Any accepted `EraseEpoch` is still a success.

## Test

`TestEpochIsRetirableOnlyAfterItsSuccessorAndItsLastReference` checks the function at every index of a ledger. The seed passes at b0e94159 with the fix, and has another schedule by now. There, it still reports the attack without the ledger's rule for a current epoch, at 3.0 s, and without its rule for the next erased epoch, at 26.5 s.

## Cost

None.

## What failed

Nothing. The check would still report a valid retirement if the operator's removal, or the closing of the epoch's last vault, were committed while the proposal waits. No seed has shown that.
