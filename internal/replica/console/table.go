package console

import (
	"fmt"

	g "maragu.dev/gomponents"
	h "maragu.dev/gomponents/html"
)

// table labels each cell with its column, so that the style sheet can stack a row's cells on a narrow screen.
type table struct {
	columnNames []string
	// textColumnCount is the number of leading columns that hold text. The others hold numbers.
	textColumnCount int
	rows            g.Group
}

func newTable(textColumnCount int, columnNames ...string) *table {
	return &table{columnNames: columnNames, textColumnCount: textColumnCount}
}

// addRow adds one cell per column. key identifies the row across refreshes.
func (t *table) addRow(key any, cells ...g.Node) {
	row := g.Group{h.Data("key", fmt.Sprint(key))}
	for index, cell := range cells {
		row = append(row, h.Td(h.Data("label", t.columnNames[index]), t.buildAlignment(index), cell))
	}
	t.rows = append(t.rows, h.Tr(row...))
}

func (t *table) buildAlignment(columnIndex int) g.Node {
	return g.If(columnIndex >= t.textColumnCount, h.Class("number"))
}

// buildNode returns nil for a table without rows.
func (t *table) buildNode() g.Node {
	var headers g.Group
	for index, name := range t.columnNames {
		headers = append(headers, h.Th(t.buildAlignment(index), g.Text(name)))
	}
	return g.If(len(t.rows) > 0, h.Table(h.THead(h.Tr(headers)), h.TBody(t.rows)))
}
