package vaultfile

import (
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/spec/vaultid"
)

// textMarker is the prefix with which spreadsheets keep a cell as text.
const textMarker = "'"

const monthNames = `(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)`

const keyTypeNames = `(ed25519|secp256k1|ecdsa|schnorr)`

var (
	roundedNumberPattern = compileLazily(
		`^(?:-?\d([.,]\d+)?[eE]\+\d+$|\d[.,]\d+[eE]-?\d+$|\d+[.,]0+$|\d{1,3}(,\d{3})+$)`)
	// summaryPattern matches the lines that reports and database clients print around the data.
	summaryPattern = compileLazily(
		`(?i)^(?:((sub|grand)[- ]?)?(totals?|totale|sum|summe|gesamt(ergebnis)?|((record|row) )?count|average)` +
			`( ?[:=(].*| [\d.,]+| (of|for|vaults|rows|records|count|result|g[ée]n[ée]rale?)\b.*| \d+ \pL+)?$|` +
			`\(?\d+ (row|record|vault|result|item)(s|\(s\))?($|[ ).])|page \d+( of \d+|/\d+)?$|time: |` +
			`(generated|exported|printed)(:| (on|at|by|from|\d))|(source|notes?): |end of (file|list|report|data))`)
	// borderPattern matches the rules and borders of a text table, and the brackets of a JSON list.
	borderPattern       = compileLazily(`^(?:[-=+_*~:.|\x60\[\]{} ]+$|[-=*]{2,} |-\[ RECORD|[\x{2500}-\x{257f}])`)
	missingValuePattern = compileLazily(
		`(?i)^(?:[(<\[]?(null|nil|none|nan|n/a|undefined|blank|\\N)[)>\]]?$|<NA>$|Err:\d+$)`)
	datePattern = compileLazily(
		`^(?:(\d\d?-` + monthNames + `(-\d+)?|` + monthNames + `-\d\d)$|\d\d?/\d\d?/(\d\d){1,2}$|\d\d?\.\d\d?\.\d{4}$)`)
	// unsplitRowPattern matches a row whose delimiter differs from the rest of the file, or a line of text output.
	unsplitRowPattern = compileLazily(
		`(?i)[,;|]$|[,;| ]` + keyTypeNames + `($|[,;| ])|[(\[:=]` + keyTypeNames + `[)\]]?$`)
	curveColumnPattern = compileLazily(`(?i)^(curve|` + keyTypeNames + `)$`)
	// identifierPattern matches a word with a letter and a digit.
	identifierPattern = compileLazily(`^[\pL\d_-]*(\pL[_-]*\d|\d[_-]*\pL)[\pL\d_-]*$`)
	// convertiblePattern matches what a spreadsheet may read as a formula, number, date or Boolean.
	convertiblePattern = compileLazily(
		`(?i)^(\PL|(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/. ]*\d)`)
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

// removeTextMarker reverses MarkAsText, and returns any other cell as it is.
func removeTextMarker(cell string) string {
	if vaultID := strings.TrimPrefix(cell, textMarker); MarkAsText(vaultID) == cell {
		return vaultID
	}
	return cell
}

// checkArtifact refuses a valid vault ID that is more likely to be an artifact of an editor or spreadsheet.
func checkArtifact(cell string) error {
	if err := vaultid.CheckUnambiguous(cell); err != nil {
		return err
	}
	var problem string
	switch {
	case strings.HasPrefix(cell, textMarker):
		problem = "starts with a spreadsheet's text marker; delete the apostrophe"
	case strings.HasPrefix(cell, "#"), strings.HasPrefix(cell, "//"):
		problem = "looks like a comment or a spreadsheet error; delete the line"
	case unsplitRowPattern().MatchString(cell):
		problem = "looks like a row with another delimiter; use commas on every line, as the output of --csv does"
	case curveColumnPattern().MatchString(cell):
		problem = "looks like a cell of the curve column or the scheme column; add a vault_id column"
	case roundedNumberPattern().MatchString(cell):
		problem = "looks like a number that a spreadsheet rounded; format the column as text and enter it again"
	case datePattern().MatchString(cell):
		problem = "looks like a value that a spreadsheet converted to a date; format the column as text"
	case strings.HasPrefix(cell, `="`), strings.HasPrefix(cell, `"`) && strings.HasSuffix(cell, `"`):
		problem = "is quoted twice; delete the inner quotes"
	case summaryPattern().MatchString(cell):
		problem = "looks like a total or a footer; delete the line"
	case borderPattern().MatchString(cell):
		problem = "looks like the border of a table; export the table as CSV"
	case missingValuePattern().MatchString(cell):
		problem = "looks like a missing value; delete the line"
	default:
		return nil
	}
	return fmt.Errorf("vault ID %+q %s, or pass it to `key create` as an argument if it is intended", cell, problem)
}

// compileLazily keeps a pattern out of the memory of daemons, which never use it.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
