# Following the guide replaced an earlier customer's payment

## Found by

A model that tested withdrawals as a custodian would.

## Symptom

`psbt create` refused a file with a withdrawal that had no change, and advised to remove it. The next PSBT then spent that withdrawal's inputs again.

## Cause

Every listed transaction had to pay the vault. The guide also gave the change as the reason for listing a withdrawal.

## Fix

A transaction that spends a listed output of the vault belongs in the file. The guide's commands save each withdrawal before they broadcast it, in a file of its own. A draft appended it to one file. A repeated `submit` then left two lines with different witnesses, of which a replacement removed one, and so paid twice.

## Test

`TestWithdrawalWithoutChangeMarksItsInputsAsSpent` in `internal/chain/bitcoin`.

## Cost

None.
