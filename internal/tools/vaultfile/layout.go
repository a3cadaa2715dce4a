package vaultfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// isRepeatedHeader recognizes the header of a second file that was appended to the first.
func (l *layout) isRepeatedHeader(candidate row) bool {
	return slices.EqualFunc(l.header, candidate.cells, func(first, second string) bool {
		return normalizeColumnName(first) == normalizeColumnName(second)
	})
}

// isOutputRow recognizes a row of --csv output, which is no header even if its vault ID resembles a column name.
func (l *layout) isOutputRow(candidate row) bool {
	_, err := group.ParseID(candidate.getCell(l.curveColumn))
	return err == nil && l.hasTextMarkers
}

func (r row) getCell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

const quotingHint = "quote a vault ID that contains a delimiter, and name extra columns in a header with vault_id"

// checkWidth refuses a row whose cells an unquoted delimiter may have moved to other columns.
func (l *layout) checkWidth(current row) error {
	if columnCount := max(len(l.header), l.curveColumn+1); len(current.cells) > columnCount {
		return fmt.Errorf("%d columns %.64q, expected at most %d; %s",
			len(current.cells), current.cells[:columnCount+1], columnCount, quotingHint)
	}
	// Only a curve, a scheme or a key in its own column shows that the row uses the file's delimiter.
	if column := min(l.vaultColumn, len(current.cells)-1); strings.ContainsAny(current.getCell(column), delimiters) &&
		!current.isQuoted(column) && current.getCell(l.curveColumn) == "" && current.getCell(l.schemeColumn) == "" &&
		current.getCell(l.publicKeyColumn) == "" {
		return fmt.Errorf("vault ID %.64q looks like a row with another delimiter; %s", current.cells[column], quotingHint)
	}
	// A moved cell is no curve and no scheme, so only further columns can hide it.
	if len(l.header) <= 1 || len(l.header) == 2 && max(l.curveColumn, l.schemeColumn) >= 0 {
		return nil
	}
	if l.firstRow.line == 0 {
		l.firstRow = row{line: current.line, fieldCount: current.fieldCount}
	}
	const hint = "quote each value that contains a delimiter, and give all rows the same number of delimiters"
	switch {
	case current.fieldCount > l.headerFieldCount:
		return fmt.Errorf("%d columns, but the header has %d; %s", current.fieldCount, l.headerFieldCount, hint)
	case current.fieldCount != l.firstRow.fieldCount:
		return fmt.Errorf("%d columns, but line %d has %d; %s", current.fieldCount, l.firstRow.line,
			l.firstRow.fieldCount, hint)
	}
	return cmp.Or(l.checkSpacing(current), l.checkShiftedVaultID(current))
}

// checkShiftedVaultID refuses a row such as `Doe,John,v-1`, whose vault ID has no digit and precedes an ignored cell
// that is shaped like one. A delimiter in an earlier value has that effect in a row that omits its last cell.
func (l *layout) checkShiftedVaultID(current row) error {
	column := l.vaultColumn
	vaultID, next := current.getCell(column), current.getCell(column+1)
	if column < 1 || current.isQuoted(column) || current.isQuoted(column-1) ||
		strings.ContainsFunc(vaultID, unicode.IsDigit) || !identifierPattern().MatchString(next) ||
		slices.ContainsFunc([]int{l.curveColumn, l.schemeColumn, l.publicKeyColumn}, func(defined int) bool {
			return defined > column && current.getCell(defined) != "" || defined == column-1
		}) {
		return nil
	}
	return fmt.Errorf("the vault ID may be %.64q instead of %.64q, if an earlier value contains a delimiter; quote that "+
		"value or the vault ID, or make vault_id the first column", next, vaultID)
}

// checkSpacing refuses a row such as `Doe, John,v-1`, in which a space follows only some delimiters, if one of those
// may be part of a value and would then change the vault ID.
func (l *layout) checkSpacing(current row) error {
	suspectColumn, hasBareDelimiter := 0, false
	for column := 1; column < len(current.cells); column++ {
		switch {
		case current.cells[column] == "":
		case !current.isAfterSpace(column):
			hasBareDelimiter = true
		case column <= l.vaultColumn+1 && column != l.curveColumn && column != l.schemeColumn &&
			!current.isQuoted(column-1) && !current.isQuoted(column):
			suspectColumn = column
		}
	}
	if suspectColumn == 0 || !hasBareDelimiter {
		return nil
	}
	return fmt.Errorf("%.64q and %.64q may be one value, because a space follows only some delimiters; "+
		"quote the value, or delete the space", current.cells[suspectColumn-1], current.cells[suspectColumn])
}

func (l *layout) parseRow(current row, options *Options) (vault Vault, err error) {
	if err := l.checkWidth(current); err != nil {
		return vault, err
	}
	if slices.ContainsFunc(current.cells, isVaultColumn) && !l.isOutputRow(current) {
		return vault, fmt.Errorf("the header %q differs from the first header %q", current.cells, l.header)
	}
	if err := l.checkUnnamedColumns(current); err != nil {
		return vault, err
	}
	vault = Vault{ID: current.getCell(l.vaultColumn), Line: current.line}
	if l.hasTextMarkers {
		vault.ID = removeTextMarker(vault.ID)
	}
	if err := protocol.ValidateVaultID(vault.ID); err != nil {
		return vault, err
	}
	vault.KeyType, err = protocol.ParseKeyType(
		cmp.Or(strings.ToLower(current.getCell(l.curveColumn)), options.DefaultCurve),
		cmp.Or(strings.ToLower(current.getCell(l.schemeColumn)), options.DefaultScheme))
	if err != nil && l.header == nil {
		return vault, fmt.Errorf("%w; %s", err, quotingHint)
	} else if err != nil {
		return vault, err
	}
	if vault.PublicKey, err = l.parsePublicKey(current, vault.KeyType); err != nil {
		return vault, err
	}
	if vault.PublicKey == nil { // Otherwise the vault must exist, so no artifact gets a key.
		if err := checkArtifact(vault.ID); err != nil {
			return vault, err
		}
	}
	return vault, nil
}
