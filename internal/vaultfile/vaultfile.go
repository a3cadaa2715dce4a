// Package vaultfile reads lists of vaults as editors and spreadsheets save them.
//
// A key is permanent, so a misread vault ID cannot be corrected. Wherever a file is ambiguous, Parse
// fails with the line number instead of guessing.
package vaultfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// Limits of one file.
const (
	MaxFileSize   = 256 << 20
	MaxVaultCount = 1_000_000
	// maxLineCount bounds the memory of a file that has far too many short rows.
	maxLineCount = 3 * MaxVaultCount
)

const delimiters = ",;\t|"

// Vault is one distinct vault of a file.
type Vault struct {
	ID    string
	Curve group.ID
	// Line is the number of the first line that lists the vault.
	Line int
}

type row struct {
	line int
	// cells are trimmed, and have no empty cell at the end.
	cells []string
}

// Parse returns the distinct vaults of a list, or of a CSV file with the columns vault_id and optionally
// curve, in the order of the file. The text is UTF-8, or UTF-16 with a byte order mark.
func Parse(content []byte, defaultCurve group.ID) ([]Vault, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	rows, err := readRows(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded)))
	if err != nil {
		return nil, err
	}
	columns, rows, err := findLayout(rows)
	if err != nil {
		return nil, err
	}
	var vaults []Vault
	positionByID := make(map[string]int, len(rows))
	for _, current := range rows {
		if columns.isRepeatedHeader(current) {
			continue
		}
		vault, err := columns.parseRow(current, defaultCurve)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", current.line, err)
		}
		position, isDuplicate := positionByID[vault.ID]
		switch {
		case isDuplicate && vaults[position].Curve != vault.Curve:
			return nil, fmt.Errorf("line %d: vault %q has curve %s, but %s on line %d", vault.Line, vault.ID, vault.Curve, vaults[position].Curve, vaults[position].Line)
		case isDuplicate:
		case len(vaults) == MaxVaultCount:
			return nil, fmt.Errorf("line %d: more than %d vaults; split the file", vault.Line, MaxVaultCount)
		default:
			positionByID[vault.ID] = len(vaults)
			vaults = append(vaults, vault)
		}
	}
	if len(vaults) == 0 {
		return nil, errors.New("no vaults: expected one vault ID per line, or CSV with a vault_id column")
	}
	return vaults, nil
}

// readRows returns the rows that have at least one non-empty cell.
func readRows(text string) ([]row, error) {
	if lineCount := strings.Count(text, "\n"); lineCount > maxLineCount {
		return nil, fmt.Errorf("%d lines, expected at most %d lines and %d vaults; split the file", lineCount, maxLineCount, MaxVaultCount)
	}
	// Excel names the delimiter on a first line such as "sep=;".
	delimiter := detectDelimiter(text)
	if first, rest, _ := strings.Cut(text, "\n"); len(first) == len("sep=;") && strings.HasPrefix(first, "sep=") {
		text, delimiter = "\n"+rest, rune(first[len("sep=")])
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would also remove the delimiter after an empty cell.
	var rows []row
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if failure, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf(`line %d: %w; enclose the whole value in quotes and write each " inside it as ""`, failure.StartLine, failure.Err)
		} else if err != nil {
			return nil, fmt.Errorf("line 1: %w", err)
		}
		line, _ := reader.FieldPos(0)
		for position, cell := range cells {
			cells[position] = strings.TrimSpace(cell)
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if len(cells) > 0 {
			rows = append(rows, row{line, cells})
		}
	}
}

// detectDelimiter returns the first unquoted delimiter of the header line or, failing that, of the text.
func detectDelimiter(text string) rune {
	isDelimiter := func(character rune) bool { return strings.ContainsRune(delimiters, character) }
	for line := range strings.Lines(text) {
		if strings.ContainsAny(line, delimiters) && slices.ContainsFunc(strings.FieldsFunc(line, isDelimiter), isVaultColumn) {
			text = line
			break
		}
	}
	isQuoted := false
	for line := range strings.Lines(text) {
		for _, character := range strings.TrimSpace(line) {
			if character == '"' {
				isQuoted = !isQuoted
			} else if !isQuoted && isDelimiter(character) {
				return character
			}
		}
	}
	return ','
}
