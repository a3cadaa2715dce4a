package vaultfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	delimiters = ",;\t|"
	// readAheadSize exceeds the buffer of a csv.Reader.
	readAheadSize = 8 << 10
)

type row struct {
	line int
	// cells are trimmed, and have no empty cell at the end. The next row overwrites them.
	cells []string
	// fieldCount includes the empty cells at the end.
	fieldCount int
	// text is the row as the file has it, and offsets has the start of each field.
	text      []byte
	offsets   []int
	delimiter rune
}

func (r row) isQuoted(column int) bool {
	return column < len(r.offsets) && bytes.HasPrefix(r.text[r.offsets[column]:], []byte(`"`))
}

func (r row) isAfterSpace(column int) bool {
	if column >= len(r.offsets) {
		return false
	}
	previous, _ := utf8.DecodeLastRune(r.text[:r.offsets[column]])
	return previous != r.delimiter && unicode.IsSpace(previous)
}

// visitRows calls visit for each row that has a non-empty cell. Lines of text end with a line feed.
func visitRows(text []byte, visit func(row) error) error {
	newline := []byte("\n")
	if lineCount := bytes.Count(text, newline); lineCount > maxLineCount {
		return fmt.Errorf("%d lines, expected at most %d lines and %d vaults; split the file",
			lineCount, maxLineCount, MaxVaultCount)
	}
	prefix := string(text[:min(len(text), maxRowSize)])
	delimiter := detectDelimiter(prefix)
	// Excel names the delimiter on a first line such as "sep=;".
	if first, _, _ := strings.Cut(prefix, "\n"); len(first) == len("sep=;") && strings.HasPrefix(first, "sep=") {
		text, delimiter = text[len(first):], rune(first[len("sep=")])
	}
	// The limit, renewed for each row, keeps the reader from allocating the cells of an oversize row.
	input := &io.LimitedReader{R: bytes.NewReader(text)}
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would also remove the delimiter after an empty cell.
	var offsets []int
	for {
		rowOffset := int64(len(text) - len(bytes.TrimLeft(text[reader.InputOffset():], "\n")))
		input.N = rowOffset - reader.InputOffset() + maxRowSize + readAheadSize
		cells, err := reader.Read()
		if reader.InputOffset()-rowOffset > maxRowSize {
			return fmt.Errorf("line %d: the row exceeds the limit of %d bytes; "+
				"write one vault per line, and close every quote", bytes.Count(text[:rowOffset], newline)+1, maxRowSize)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if failure, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf(`line %d: %w; enclose the whole value in quotes and write each " inside it as ""`,
				failure.StartLine, failure.Err)
		} else if err != nil {
			return fmt.Errorf("line 1: %w", err)
		}
		line, _ := reader.FieldPos(0)
		offsets = offsets[:0]
		currentLine, lineOffset := line, 0
		for index := range cells {
			fieldLine, column := reader.FieldPos(index)
			for ; currentLine < fieldLine; currentLine++ {
				lineOffset += bytes.IndexByte(text[int(rowOffset)+lineOffset:], '\n') + 1
			}
			offsets = append(offsets, min(lineOffset+column-1, int(reader.InputOffset()-rowOffset)))
		}
		current := row{line, trimCells(cells), len(cells), text[rowOffset:reader.InputOffset()], offsets, delimiter}
		if len(current.cells) > 0 {
			if err := visit(current); err != nil {
				return err
			}
		}
	}
}

func trimCells(cells []string) []string {
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// detectDelimiter returns the first unquoted delimiter of the header line or, failing that, of the text.
func detectDelimiter(text string) rune {
	isDelimiter := func(character rune) bool { return strings.ContainsRune(delimiters, character) }
	for line := range strings.Lines(text) {
		if strings.ContainsAny(line, delimiters) && slices.ContainsFunc(strings.FieldsFunc(line, isDelimiter),
			isVaultColumn) {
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
