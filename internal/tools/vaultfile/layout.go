package vaultfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// layout holds the indices of the columns.
type layout struct {
	// header is nil if the file has none.
	header      []string
	vaultColumn int
	// curveColumn and publicKeyColumn are -1 if the header has none.
	curveColumn, publicKeyColumn int
	// isAlgorithmColumn says for each column of the header whether its name suggests that it selects a curve.
	isAlgorithmColumn []bool
	// isSchemeColumn says whether its name is so specific that an unknown value is an unknown signature scheme.
	isSchemeColumn []bool
	// isChainColumn says whether its name suggests a chain or an asset.
	isChainColumn []bool
	// isNetworkColumn says whether its name suggests a chain, and not an asset.
	isNetworkColumn []bool
	// isPlatformColumn says whether its name suggests a chain only if the row names an asset.
	isPlatformColumn []bool
	// isCurrencyColumn says whether its name suggests an asset that may also be a national currency.
	isCurrencyColumn []bool
	// isQuantityColumn says whether its name suggests a number whose unit may be the row's asset, unlike a price's.
	isQuantityColumn []bool
	// headerFieldCount is the header's row.fieldCount. firstRow is the first row after the header, without its cells.
	headerFieldCount int
	firstRow         row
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

func parseHeader(header row) (*layout, error) {
	columns := &layout{
		header: slices.Clone(header.cells), vaultColumn: -1, curveColumn: -1,
		publicKeyColumn: slices.Index(header.cells, "public_key"), isAlgorithmColumn: make([]bool, len(header.cells)),
		isChainColumn: make([]bool, len(header.cells)), isCurrencyColumn: make([]bool, len(header.cells)),
		isNetworkColumn: make([]bool, len(header.cells)), headerFieldCount: header.fieldCount,
		isSchemeColumn: make([]bool, len(header.cells)), isQuantityColumn: make([]bool, len(header.cells)),
		isPlatformColumn: make([]bool, len(header.cells)),
	}
	for index, name := range header.cells {
		column := &columns.curveColumn
		if isVaultColumn(name) {
			column = &columns.vaultColumn
		} else if normalized := normalizeColumnName(name); normalized != "curve" {
			columns.isAlgorithmColumn[index] = algorithmColumnPattern().MatchString(normalized)
			columns.isSchemeColumn[index] = schemeColumnPattern().MatchString(normalized) &&
				(strings.Contains(normalized, "sig") || !unrelatedAlgorithmPattern().MatchString(normalized))
			columns.isChainColumn[index] = chainColumnPattern().MatchString(normalized)
			columns.isNetworkColumn[index] = networkColumnPattern().MatchString(normalized)
			columns.isPlatformColumn[index] = platformColumnPattern().MatchString(normalized)
			isNumeric := quantityColumnPattern().MatchString(normalized)
			columns.isQuantityColumn[index] = isNumeric && !strings.Contains(normalized, "price")
			columns.isCurrencyColumn[index] = currencyColumnPattern().MatchString(normalized) && !isNumeric
			continue
		}
		if *column >= 0 {
			return nil, fmt.Errorf("line %d: the header has the column %q twice", header.line, name)
		}
		*column = index
	}
	return columns, nil
}

// isRepeatedHeader recognizes the header of a second file that was appended to the first.
func (l *layout) isRepeatedHeader(candidate row) bool {
	return slices.EqualFunc(l.header, candidate.cells, func(first, second string) bool {
		return normalizeColumnName(first) == normalizeColumnName(second)
	})
}

// isOutputRow recognizes a row of --csv output, which is no header even if its vault ID resembles a column name.
func (l *layout) isOutputRow(candidate row) bool {
	_, err := group.ParseID(candidate.getCell(l.curveColumn))
	return err == nil && l.publicKeyColumn >= 0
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
	// Only a curve or a key in its own column shows that the row uses the file's delimiter.
	if column := min(l.vaultColumn, len(current.cells)-1); strings.ContainsAny(current.getCell(column), delimiters) &&
		!current.isQuoted(column) && current.getCell(l.curveColumn) == "" && current.getCell(l.publicKeyColumn) == "" {
		return fmt.Errorf("vault ID %.64q looks like a row with another delimiter; %s", current.cells[column], quotingHint)
	}
	// A moved cell is no curve, so only further columns can hide it.
	if len(l.header) <= 1 || len(l.header) == 2 && l.curveColumn >= 0 {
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
	return l.checkSpacing(current)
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
		case column <= l.vaultColumn+1 && column != l.curveColumn &&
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

func (l *layout) parseRow(current row, defaultCurve group.ID) (vault Vault, err error) {
	if err := l.checkWidth(current); err != nil {
		return vault, err
	}
	if slices.ContainsFunc(current.cells, isVaultColumn) && !l.isOutputRow(current) {
		return vault, fmt.Errorf("the header %q differs from the first header %q", current.cells, l.header)
	}
	hasKey := publicKeyPattern().MatchString(current.getCell(l.publicKeyColumn))
	vault = Vault{Curve: defaultCurve, Line: current.line}
	if err = vault.parseVaultID(current.getCell(l.vaultColumn), l.publicKeyColumn >= 0, hasKey); err != nil {
		return vault, err
	}
	curveName := current.getCell(l.curveColumn)
	if curveName != "" {
		vault.Curve, err = group.ParseID(strings.ToLower(curveName))
	}
	switch {
	case err != nil && l.header == nil:
		return vault, fmt.Errorf("%w; %s", err, quotingHint)
	case err != nil || l.header == nil:
		return vault, err
	}
	return vault, l.checkCurve(current, vault.Curve, curveName != "")
}
