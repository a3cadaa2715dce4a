package vaultfile

import (
	"fmt"
)

// VisitKeyRows calls visit for each row of CSV from DecodeText whose first row is a header, such as the output of
// `key list --csv`. A column that the header lacks yields an empty value.
func VisitKeyRows(text []byte, visit func(vaultID, publicKey, state string) error) error {
	var columns *layout
	return visitRows(text, func(current row) (err error) {
		switch {
		case columns == nil:
			columns, err = parseHeader(current, nil)
			return err
		case columns.isRepeatedHeader(current):
			return nil
		}
		if err := columns.checkWidth(current); err != nil {
			return fmt.Errorf("line %d: %w", current.line, err)
		}
		return visit(removeTextMarker(current.getCell(columns.vaultColumn)), current.getCell(columns.publicKeyColumn),
			current.getCell(columns.stateColumn))
	})
}
