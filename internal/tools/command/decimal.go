package command

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/pflag"
)

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// decimalValue replaces the syntax of pflag's integers, in which a leading zero selects base 8.
type decimalValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

func requireDecimal(flag *pflag.Flag) {
	if integerTypePattern.MatchString(flag.Value.Type()) {
		flag.Value = decimalValue{flag.Value}
	}
}
