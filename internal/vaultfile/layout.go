package vaultfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// layout holds the positions of the columns.
type layout struct {
	// header is nil if the file has none.
	header      []string
	vaultColumn int
	// curveColumn is -1 if the header has none.
	curveColumn int
	// hasTextMarkers is set for a file that Keyforge wrote, in which MarkAsText was applied.
	hasTextMarkers bool
}

// normalizeColumnName maps "Vault ID", "vault-id" and "vault_id" to one name.
func normalizeColumnName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func isVaultColumn(name string) bool {
	normalized := normalizeColumnName(name)
	return normalized == "vaultid" || normalized == "vaultids"
}

// columnNamePattern matches the normalized names that a column of vault IDs usually has.
var columnNamePattern = compileLazily(`^((client|customer|account|wallet|vault|key|id|identifier|uuid|name|number|no|ref|reference|code|list)s?)+$`)

// hasUnknownHeader reports whether the first cell is a usual column name, or the only one of its column without a digit.
func hasUnknownHeader(rows []row) bool {
	lacksDigit := func(candidate row) bool { return !strings.ContainsFunc(candidate.cells[0], unicode.IsDigit) }
	return len(rows) > 0 && columnNamePattern().MatchString(normalizeColumnName(rows[0].cells[0])) ||
		len(rows) > 2 && lacksDigit(rows[0]) && !slices.ContainsFunc(rows[1:], lacksDigit)
}

// findLayout returns the layout, and the rows below the header.
func findLayout(rows []row) (*layout, []row, error) {
	headerIndex := slices.IndexFunc(rows, func(candidate row) bool { return slices.ContainsFunc(candidate.cells, isVaultColumn) })
	if headerIndex < 0 {
		if hasUnknownHeader(rows) {
			return nil, nil, fmt.Errorf("line %d: %q looks like a header or a title; replace it with vault_id or, if it is a vault, add the line vault_id above it",
				rows[0].line, rows[0].cells[0])
		}
		return &layout{curveColumn: 1}, rows, nil
	}
	header := rows[headerIndex]
	if headerIndex > 0 {
		return nil, nil, fmt.Errorf("line %d: %q precedes the header on line %d; delete it if it is a title, or move it below the header",
			rows[0].line, strings.Join(rows[0].cells, " "), header.line)
	}
	columns := &layout{header: header.cells, vaultColumn: -1, curveColumn: -1}
	for position, name := range header.cells {
		column := &columns.curveColumn
		if isVaultColumn(name) {
			column = &columns.vaultColumn
		} else if normalizeColumnName(name) != "curve" {
			columns.hasTextMarkers = columns.hasTextMarkers || name == "public_key"
			continue
		}
		if *column >= 0 {
			return nil, nil, fmt.Errorf("line %d: the header has the column %q twice", header.line, name)
		}
		*column = position
	}
	return columns, rows[1:], nil
}

// isRepeatedHeader recognizes the header of a second file that was appended to the first.
func (l *layout) isRepeatedHeader(candidate row) bool {
	return slices.EqualFunc(l.header, candidate.cells, func(first, second string) bool {
		return normalizeColumnName(first) == normalizeColumnName(second)
	})
}

func (r row) getCell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

func (l *layout) parseRow(current row, defaultCurve group.ID) (vault Vault, err error) {
	const quotingHint = "quote a vault ID that contains a delimiter, and name extra columns in a header with vault_id"
	if columnCount := max(len(l.header), l.curveColumn+1); len(current.cells) > columnCount {
		return vault, fmt.Errorf("%d columns %q, expected at most %d; %s", len(current.cells), current.cells, columnCount, quotingHint)
	}
	if slices.ContainsFunc(current.cells, isVaultColumn) {
		return vault, fmt.Errorf("the header %q differs from the first header %q", current.cells, l.header)
	}
	vault = Vault{Curve: defaultCurve, Line: current.line}
	if vault.ID, err = parseVaultID(current.getCell(l.vaultColumn), l.hasTextMarkers); err != nil {
		return vault, err
	}
	if name := current.getCell(l.curveColumn); name != "" {
		if vault.Curve, err = group.ParseID(strings.ToLower(name)); err != nil && l.header == nil {
			err = fmt.Errorf("%w; %s", err, quotingHint)
		}
		return vault, err
	}
	// A curve under a misspelled column name must not silently become the default curve.
	for column, cell := range current.cells {
		if curve, err := group.ParseID(strings.ToLower(cell)); err == nil && column != l.vaultColumn && curve != defaultCurve {
			return vault, fmt.Errorf("column %q has the curve %s; rename that column to curve", l.header[column], curve)
		}
	}
	return vault, nil
}
