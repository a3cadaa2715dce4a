package bitcoin

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Amount is a number of satoshis.
type Amount int64

const (
	satoshisPerBitcoin = 100_000_000
	maxAmount          = 21_000_000 * satoshisPerBitcoin
	// DefaultMaxFee is that of Bitcoin Core's wallet.
	DefaultMaxFee Amount = satoshisPerBitcoin / 10
)

var amountPattern = regexp.MustCompile(`^(\d{1,8})(?:\.(\d{1,8}))?$`)

// ParseAmount parses a decimal number of bitcoins.
func ParseAmount(text string) (Amount, error) {
	if match := amountPattern.FindStringSubmatch(strings.TrimSpace(text)); match != nil {
		amount, _ := strconv.ParseInt(match[1]+(match[2] + "00000000")[:8], 10, 64) // The pattern limits the digits.
		if amount <= maxAmount {
			return Amount(amount), nil
		}
	}
	return 0, fmt.Errorf("the amount is %.40q, expected bitcoins with at most eight decimals, such as 0.015", text)
}

// String returns the form "0.01500000 BTC".
func (a Amount) String() string {
	return fmt.Sprintf("%d.%08d BTC", a/satoshisPerBitcoin, a%satoshisPerBitcoin)
}

// addAmount adds value to sum, unless either leaves the range of amounts.
func addAmount(sum *Amount, value int64) error {
	if value < 0 || value > maxAmount || int64(*sum)+value > maxAmount {
		return fmt.Errorf("its amount of %d satoshis is negative, or takes the total beyond 21 million bitcoins", value)
	}
	*sum += Amount(value)
	return nil
}
