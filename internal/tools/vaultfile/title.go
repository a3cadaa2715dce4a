package vaultfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

var (
	// columnNamePattern matches the normalized names that a column of vault IDs usually has.
	columnNamePattern = compileLazily(`^((client|customer|account|wallet|vault|key|id|identifier|uuid|name|number|no|` +
		`ref|reference|code|list)s?)+$|^(column|sheet|table|field|unnamed)\d*$`)
	// titlePattern matches a label, a file name, or a word that describes a list instead of one vault.
	titlePattern = compileLazily(`(?i):$|\.(csv|tsv|txt|xlsx?)$|^\[.*\]$|^[-=*]{2}|` +
		`(^|\PL)(vaults|wallets|accounts|clients|customers|ids|list|export|report|batch)(\PL|$)`)
)

func newTitleError(line int, text string) error {
	return fmt.Errorf("line %d: %.256q looks like a header or a title, or cannot be told from one; "+
		"replace it with vault_id or, if it is a vault, add the line vault_id above it", line, text)
}

// startsWithTitle reports whether the first entry of a file without a header has a trait that no other entry has.
func startsWithTitle(vaults []Vault) bool {
	first, others := vaults[0], vaults[1:]
	if len(others) == 0 {
		return false
	}
	isUniqueTrait := func(hasTrait func(vaultID string) bool) bool {
		return hasTrait(first.ID) && !slices.ContainsFunc(others, func(other Vault) bool { return hasTrait(other.ID) })
	}
	spaceCount, commonStem := strings.Count(first.ID, " "), removeDigits(others[0].ID)
	hasAsManyWords := func(vaultID string) bool { return strings.Count(vaultID, " ") >= spaceCount }
	lacksDigit := func(vaultID string) bool { return !strings.ContainsFunc(vaultID, unicode.IsDigit) }
	hasOtherStem := func(vaultID string) bool { return removeDigits(vaultID) != commonStem }
	if isUniqueTrait(hasAsManyWords) || isUniqueTrait(titlePattern().MatchString) {
		return true
	}
	precedesOnlyGap := others[0].Line > first.Line+1 && others[len(others)-1].Line-others[0].Line == len(others)-1
	return len(others) > 1 &&
		(isUniqueTrait(lacksDigit) || isUniqueTrait(hasOtherStem) || precedesOnlyGap && hasOtherStem(first.ID))
}

// mayStartWithTitle reports whether the first entry of a file without a header could be a title. It is a vault only
// if it has a digit, and another entry differs in its digits alone or is a generated ID of the same length.
func mayStartWithTitle(vaults []Vault) bool {
	const minGeneratedIDLength = 16
	first, others := vaults[0].ID, vaults[1:]
	if len(others) == 0 {
		return titlePattern().MatchString(first)
	}
	stem := removeDigits(first)
	isGenerated := len(first) >= minGeneratedIDLength && !strings.Contains(first, " ") &&
		!titlePattern().MatchString(first)
	return stem == first || !slices.ContainsFunc(others, func(other Vault) bool {
		return removeDigits(other.ID) == stem || isGenerated && len(other.ID) == len(first)
	})
}

func removeDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}
