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
	if r.CanIDChange {
		text.WriteString("             the ID can change, because it covers the signature script of another party's input\n")
	}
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
	if s := r.Skipped; s != nil {
		fmt.Fprintf(&text, rowFormat, "not swept", s.Amount, fmt.Sprintf("in %d of the deposits' outputs, which pay neither "+
			"m nor m/0/i or m/1/i for i below %d; if one is the vault's, raise the scan count", len(s.Outputs), s.ScannedCount))
	}
	for _, output := range r.Outputs {
		switch {
		case output.ChangePath != "":
			fmt.Fprintf(&text, rowFormat, "change", output.Amount, "to the vault's "+output.ChangePath+", "+output.Address)
			continue
		case output.UnverifiedChangePath != "":
			fmt.Fprintf(&text, rowFormat, "payment", output.Amount, "to "+output.Address+", which is change at "+
				output.UnverifiedChangePath+" according to the request; verify that with a profile, or in your own wallet")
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
