package vaultfile

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// layout holds the indices of the columns.
type layout struct {
	// header is nil if the file has none.
	header []string
	// The index of a column is -1 if the file lacks it, or if Options.IgnoredColumns names it.
	vaultColumn, curveColumn, schemeColumn, publicKeyColumn, stateColumn, addressColumn int
	// otherColumns has the names of the columns that are neither defined nor ignored.
	otherColumns []string
	// hasTextMarkers is set if the header has public_key, as the output of --csv does.
	hasTextMarkers bool
	// headerFieldCount is the header's row.fieldCount. firstRow is the first row after the header, without its cells.
	headerFieldCount int
	firstRow         row
}

// newListLayout returns the layout of a file without a header.
func newListLayout() *layout {
	return &layout{curveColumn: 1, schemeColumn: -1, publicKeyColumn: -1, stateColumn: -1, addressColumn: -1}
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

func parseHeader(header row, ignoredColumns []string) (*layout, error) {
	l := &layout{header: slices.Clone(header.cells), headerFieldCount: header.fieldCount,
		vaultColumn: -1, curveColumn: -1, schemeColumn: -1, publicKeyColumn: -1, stateColumn: -1, addressColumn: -1}
	columnsByName := map[string]*int{"vaultid": &l.vaultColumn, "vaultids": &l.vaultColumn, "curve": &l.curveColumn,
		"scheme": &l.schemeColumn, "publickey": &l.publicKeyColumn, "state": &l.stateColumn, "address": &l.addressColumn}
	for index, name := range header.cells {
		normalized := normalizeColumnName(name)
		column := columnsByName[normalized]
		l.hasTextMarkers = l.hasTextMarkers || column == &l.publicKeyColumn
		isIgnored := slices.ContainsFunc(ignoredColumns, func(ignored string) bool {
			return normalizeColumnName(ignored) == normalized
		})
		switch {
		case isIgnored && column == &l.vaultColumn:
			return nil, fmt.Errorf("line %d: the column %q cannot be ignored", header.line, name)
		case isIgnored || name == "":
		case column == nil:
			l.otherColumns = append(l.otherColumns, name)
		case *column >= 0:
			return nil, fmt.Errorf("line %d: the header has the column %q twice", header.line, name)
		default:
			*column = index
		}
	}
	return l, nil
}

// checkOtherColumns refuses every column that Keyforge does not define. Such a column may state a requirement that a
// new key would not meet: an existing key, an address, or a chain that needs another curve or scheme.
func (l *layout) checkOtherColumns(line int) error {
	if len(l.otherColumns) == 0 {
		return nil
	}
	return fmt.Errorf("line %d: unknown columns %.64q. Each vault gets a new key as the columns curve and scheme say, "+
		"or else --curve and --scheme; no key can be imported, and Ethereum, Tron and pre-Taproot Bitcoin need scheme "+
		"ecdsa. If that suits every row, name these columns in --ignore-columns", line,
		l.otherColumns[:min(len(l.otherColumns), 20)])
}

// checkUnnamedColumns refuses a value below an empty cell of the header.
func (l *layout) checkUnnamedColumns(current row) error {
	for column, name := range l.header {
		if name == "" && current.getCell(column) != "" {
			return fmt.Errorf("column %d has a value but no name; delete it, or name it in the header and in "+
				"--ignore-columns", column+1)
		}
	}
	return nil
}

// parsePublicKey returns nil for a row that requests a new key. It refuses a state or an address that does not belong
// to the result. No error quotes the key's cell, which may hold a private key.
func (l *layout) parsePublicKey(current row, keyType protocol.KeyType) ([]byte, error) {
	publicKey, err := hex.DecodeString(strings.TrimPrefix(current.getCell(l.publicKeyColumn), "0x"))
	if err != nil {
		return nil, errors.New("public_key is not hexadecimal; expected the key that `key list` prints for the vault, " +
			"or an empty cell for a new key")
	}
	state, addressText := current.getCell(l.stateColumn), current.getCell(l.addressColumn)
	if state != "" && (len(publicKey) == 0 || !slices.Contains([]string{"open", "closing", "closed"}, state)) {
		return nil, fmt.Errorf("state is %.64q, expected open, closing or closed beside the vault's public_key; if the "+
			"column means something else, name it in --ignore-columns", state)
	}
	if addressText != "" && !isAddressOfKey(addressText, keyType.Scheme, publicKey) {
		return nil, fmt.Errorf("address %.64q is not that of the row's public_key and scheme, and a new key gets a new "+
			"address; if the column means something else, name it in --ignore-columns", addressText)
	}
	if len(publicKey) == 0 {
		return nil, nil
	}
	curve, err := group.Get(keyType.Curve)
	if err != nil {
		return nil, err
	} else if len(publicKey) != curve.GetPointSize() {
		return nil, fmt.Errorf("public_key has %d hexadecimal digits, expected %d for curve %s; delete the line if it is "+
			"a total, or correct the key or the curve", 2*len(publicKey), 2*curve.GetPointSize(), keyType.Curve)
	}
	return publicKey, nil
}

func isAddressOfKey(addressText string, scheme protocol.Scheme, publicKey []byte) bool {
	chain, payload, err := address.ParseAddress(addressText)
	return err == nil && chain.GetKeyType().Scheme == scheme && chain.MatchesPayload(payload, publicKey)
}
