package pve

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// keyTableCapacity covers the operators that are absent again and again, in 2.6 MB. Building tables is a quarter of
// proving (journal/disputed-key-arithmetic.md).
const keyTableCapacity = 64

// keyTables maps the public encoding of a recent recipient's key to its table. lru.New fails only for a capacity
// below 1.
var keyTables, _ = lru.New[string, group.Table](keyTableCapacity)

func getKeyTables(g group.Group, keys []group.Point) (tables []group.Table) {
	for encoded := range slices.Chunk(group.AppendPublicPoints(nil, keys), g.GetPointSize()) {
		table, found := keyTables.Get(string(encoded))
		if !found {
			table = g.NewTable(keys[len(tables)])
			keyTables.Add(string(encoded), table)
		}
		tables = append(tables, table)
	}
	return tables
}
