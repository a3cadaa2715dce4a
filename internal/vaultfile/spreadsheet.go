package vaultfile

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// textMarker is the prefix with which spreadsheets keep a cell as text.
const textMarker = "'"

var (
	roundedNumberPattern = compileLazily(`^\d([.,]\d+)?[eE]\+\d+$`)
	// unsplitRowPattern matches a row whose delimiter differs from the rest of the file.
	unsplitRowPattern  = compileLazily(`(?i)[,;|]$|[,;| ](ed25519|secp256k1)$`)
	curveColumnPattern = compileLazily(`(?i)^(curve|ed25519|secp256k1)$`)
	// convertiblePattern matches what a spreadsheet may read as a formula, number, date or Boolean.
	convertiblePattern = compileLazily(`(?i)^(\PL|(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/. ]*\d)`)
)

// IsConvertible reports whether a spreadsheet may evaluate or reformat vaultID.
func IsConvertible(vaultID string) bool { return convertiblePattern().MatchString(vaultID) }

// MarkAsText returns vaultID as a CSV value that a spreadsheet neither evaluates nor reformats.
// Parse reverses it in a file that has a public_key column.
func MarkAsText(vaultID string) string {
	if IsConvertible(vaultID) {
		return textMarker + vaultID
	}
	return vaultID
}

// parseVaultID refuses valid vault IDs that are more likely to be artifacts of an editor or spreadsheet.
func parseVaultID(cell string, hasTextMarkers bool) (string, error) {
	if hasTextMarkers {
		cell = strings.TrimPrefix(cell, textMarker)
	}
	if err := protocol.ValidateVaultID(cell); err != nil || hasTextMarkers {
		return cell, err
	}
	var problem string
	switch {
	case strings.HasPrefix(cell, textMarker):
		problem = "starts with a spreadsheet's text marker; delete the apostrophe"
	case strings.HasPrefix(cell, "#"):
		problem = "looks like a comment or a spreadsheet error; delete the line"
	case unsplitRowPattern().MatchString(cell):
		problem = "looks like a row with another delimiter; use commas on every line"
	case curveColumnPattern().MatchString(cell):
		problem = "looks like a cell of the curve column; add a vault_id column"
	case roundedNumberPattern().MatchString(cell):
		problem = "looks like a number that a spreadsheet rounded; format the column as text and enter it again"
	case strings.ContainsFunc(cell, func(character rune) bool { return !unicode.IsPrint(character) || character == unicode.ReplacementChar }):
		problem = "contains an invisible or undecodable character; delete or replace it"
	case !norm.NFC.IsNormalString(cell):
		problem = "has decomposed accents, so it differs from the same text as typed; convert the file to Unicode NFC"
	default:
		return cell, nil
	}
	return "", fmt.Errorf("vault ID %+q %s, or pass it to `key create` as an argument if it is intended", cell, problem)
}

// compileLazily keeps a pattern out of the memory of daemons, which never use it.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
