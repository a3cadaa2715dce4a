package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/export/exporttest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/alloctest"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

func discardValue[T any](_ T, err error) error { return err }

// parserByListField has the parser of each JSON file, under the name of a list in that file.
var parserByListField = map[string]func([]byte) error{
	"operators":   func(content []byte) error { return discardValue(protocol.ParseGenesis(content)) },
	"epochs":      func(content []byte) error { return discardValue(identity.DecodeKeyFile(content)) },
	"generations": func(content []byte) error { return discardValue(exporttest.ReadKey(bytes.NewReader(content))) },
	"recipients": func(content []byte) error {
		return discardValue(export.ReadEvidence(bytes.NewReader(content)))
	},
	"signatures": func(content []byte) error { return discardValue(export.NewLedgerReader(bytes.NewReader(content))) },
	"changes": func(content []byte) error {
		return discardValue(administration.ParseProposal(new(protocol.Genesis), content))
	},
}

func buildJSONList(field, element string, elementCount int) []byte {
	return []byte(`{"` + field + `":[` + strings.Repeat(element, elementCount) + "{}]}")
}

func TestJSONFilesWithTooManyValuesAreRefusedInBoundedMemory(t *testing.T) {
	for field, parse := range parserByListField {
		for _, element := range []string{"{},", "null,", "[", `"\"",`, "{}," + strings.Repeat(" ", 130)} {
			content := buildJSONList(field, element, 110_000)
			alloctest.RequireAtMost(t, 2<<20+4*len(content), func() {
				err := parse(content)
				if err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
					t.Errorf("%s of %.8q: received %.200v, expected an error that names a limit", field, element, err)
				}
			})
		}
	}
}

func FuzzJSONFilesAllocateInProportion(f *testing.F) {
	for _, element := range []string{"{},", "0,", `{"approvals":[{},{}]},`, `"00",`, "[[]],"} {
		f.Add(element, uint16(1000))
		f.Add(element, uint16(30_000))
	}
	f.Fuzz(func(t *testing.T, element string, elementCount uint16) {
		for field, parse := range parserByListField {
			content := buildJSONList(field, element, min(int(elementCount), 1<<20/(len(element)+1)))
			alloctest.RequireAtMost(t, 8<<20+64*len(content), func() { _ = parse(content) })
		}
	})
}
