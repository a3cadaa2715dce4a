package bitcoin

import (
	"fmt"
	"strings"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
)

// String lists every output, and ends with the totals, so that a long list cannot scroll those out of view.
func (r *Review) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "transaction  %s, with addresses of %s\n", r.TransactionID, r.Network)
	var ownAmount, otherAmount Amount
	var ownCount, lockCount, paymentCount int
	for _, input := range r.Inputs {
		if input.RelativeLock != 0 {
			lockCount++
		}
		if input.Path == "" {
			otherAmount += input.Amount
		} else {
			ownAmount, ownCount = ownAmount+input.Amount, ownCount+1
		}
	}
	const rowFormat = "%-11s  %20s  %s\n"
	fmt.Fprintf(&text, rowFormat, "inputs", ownAmount, fmt.Sprintf("in %d that the vault signs", ownCount))
	if otherCount := len(r.Inputs) - ownCount; otherCount > 0 {
		fmt.Fprintf(&text, rowFormat, "inputs", otherAmount,
			fmt.Sprintf("in %d that it does not sign now; they may also be the vault's", otherCount))
	}
	for _, output := range r.Outputs {
		switch {
		case output.ChangePath != "":
			fmt.Fprintf(&text, rowFormat, "change", output.Amount, "to the vault's "+output.ChangePath+", "+output.Address)
			continue
		case output.Address != "":
			fmt.Fprintf(&text, rowFormat, "payment", output.Amount, "to "+output.Address)
		default:
			fmt.Fprintf(&text, rowFormat, "payment", output.Amount, "to script "+abbreviateScript(output.Script))
		}
		paymentCount++
	}
	if r.LockTime >= txscript.LockTimeThreshold {
		fmt.Fprintf(&text, "lock time    %s\n", time.Unix(int64(r.LockTime), 0).UTC().Format(time.RFC3339))
	} else if r.LockTime > 0 {
		fmt.Fprintf(&text, "lock time    block %d\n", r.LockTime)
	}
	if lockCount > 0 {
		fmt.Fprintf(&text, "relative lock on %d of the inputs\n", lockCount)
	}
	feeRate := "at a rate that depends on the other signers"
	if r.VirtualSize > 0 {
		feeRate = fmt.Sprintf("at %.1f sat/vB", float64(r.Fee)/float64(r.VirtualSize))
	}
	fmt.Fprintf(&text, rowFormat, "fee", r.Fee, feeRate)
	fmt.Fprintf(&text, rowFormat, "total", r.PaymentAmount+r.Fee,
		fmt.Sprintf("for the fee and %d of the outputs", paymentCount))
	return text.String()
}

func abbreviateScript(scriptHex string) string {
	const maxLength = 200
	if len(scriptHex) > maxLength {
		return fmt.Sprintf("%s… of %d bytes", scriptHex[:maxLength], len(scriptHex)/2)
	}
	return fmt.Sprintf("%q", scriptHex)
}
