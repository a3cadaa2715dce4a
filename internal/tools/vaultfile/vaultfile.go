// Package vaultfile reads lists of vaults as editors and spreadsheets save them.
//
// A key is permanent, so a misread vault ID cannot be corrected. Wherever a file is ambiguous, Parse
// fails with the line number instead of guessing.
package vaultfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Limits of one file.
const (
	MaxFileSize   = 256 << 20
	MaxVaultCount = 1_000_000
	maxLineCount  = 3 * MaxVaultCount
	maxRowSize    = 64 << 10
)

// Vault is one distinct vault of a file.
type Vault struct {
	ID string
	protocol.KeyType
	// Line is the number of the first line that lists the vault.
	Line int
	// PublicKey is nil, or the key that the file states. The caller must then check that the vault has it already.
	PublicKey []byte
}

// Options configures Parse.
type Options struct {
	// DefaultCurve and DefaultScheme apply to the rows that name none. They are arguments of protocol.ParseKeyType.
	DefaultCurve, DefaultScheme string
	// IgnoredColumns names the columns that are not read, regardless of case, spaces and punctuation.
	IgnoredColumns []string
}

// Parse returns the distinct vaults of a list, or of a CSV file with the column vault_id and optionally curve, scheme,
// public_key, state and address, in the order of the file. The text is UTF-8, or UTF-16 with a byte order mark.
func Parse(content []byte, options Options) ([]Vault, error) {
	decoded, err := DecodeText(content)
	if err != nil {
		return nil, err
	}
	if fileio.HasKeyContent(string(decoded[:min(len(decoded), maxRowSize)])) {
		return nil, fmt.Errorf("the file %w, expected vault IDs", fileio.ErrKeyContent)
	}
	p := parser{Options: options, indexByID: make(map[string]int)}
	switch err := visitRows(decoded, p.addRow); {
	case err != nil:
		return nil, err
	case len(p.vaults) == 0:
		return nil, errors.New("no vaults: expected one vault ID per line, or CSV with a vault_id column")
	case p.columns.header == nil && startsWithTitle(p.vaults), p.mayHaveTitle && mayStartWithTitle(p.vaults):
		return nil, newTitleError(p.vaults[0].Line, p.vaults[0].ID)
	}
	return p.vaults, nil
}

// DecodeText returns UTF-8 in which each line ends with a line feed.
func DecodeText(content []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	if bytes.ContainsRune(decoded, '\r') {
		decoded = bytes.ReplaceAll(decoded, []byte("\r\n"), []byte("\n"))
		for index, character := range decoded {
			if character == '\r' {
				decoded[index] = '\n'
			}
		}
	}
	return decoded, nil
}

// parser collects the vaults of a file, one row at a time.
type parser struct {
	Options
	// columns is nil before the first row.
	columns   *layout
	vaults    []Vault
	indexByID map[string]int
	// mayHaveTitle is set if the first row is no header, and names no curve.
	mayHaveTitle bool
}

func (p *parser) addRow(current row) (err error) {
	switch isHeader := slices.ContainsFunc(current.cells, isVaultColumn); {
	case p.columns == nil && isHeader:
		if p.columns, err = parseHeader(current, p.IgnoredColumns); err != nil {
			return err
		}
		return p.columns.checkOtherColumns(current.line)
	case p.columns == nil && columnNamePattern().MatchString(normalizeColumnName(current.cells[0])):
		return newTitleError(current.line, current.cells[0])
	case p.columns == nil:
		p.columns, p.mayHaveTitle = newListLayout(), len(current.cells) == 1
	case isHeader && p.columns.header == nil:
		return fmt.Errorf("line %d: %q precedes the header on line %d; "+
			"delete it if it is a title, or move it below the header", p.vaults[0].Line, p.vaults[0].ID, current.line)
	case isHeader && p.columns.isRepeatedHeader(current):
		return nil
	}
	vault, err := p.columns.parseRow(current, &p.Options)
	if err == nil {
		err = p.addVault(vault)
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", current.line, err)
	}
	return nil
}

func (p *parser) addVault(vault Vault) error {
	switch index, isDuplicate := p.indexByID[vault.ID]; {
	case isDuplicate && p.vaults[index].Curve != vault.Curve:
		first := p.vaults[index]
		return fmt.Errorf("vault %q has curve %s, but %s on line %d", vault.ID, vault.Curve, first.Curve, first.Line)
	case isDuplicate && p.vaults[index].Scheme != vault.Scheme:
		first := p.vaults[index]
		return fmt.Errorf("vault %q has scheme %s, but %s on line %d", vault.ID, vault.Scheme, first.Scheme, first.Line)
	case isDuplicate && p.vaults[index].PublicKey == nil:
		p.vaults[index].PublicKey = vault.PublicKey
	case isDuplicate && vault.PublicKey != nil && !bytes.Equal(p.vaults[index].PublicKey, vault.PublicKey):
		return fmt.Errorf("vault %q has another public_key on line %d", vault.ID, p.vaults[index].Line)
	case isDuplicate:
	case len(p.vaults) == MaxVaultCount:
		return fmt.Errorf("more than %d vaults; split the file", MaxVaultCount)
	default:
		vault.ID = strings.Clone(vault.ID) // A cell shares the memory of its whole row.
		p.indexByID[vault.ID] = len(p.vaults)
		p.vaults = append(p.vaults, vault)
	}
	return nil
}
