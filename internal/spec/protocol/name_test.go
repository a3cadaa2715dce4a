package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestFoldNameJoinsOnlySimilarNames(t *testing.T) {
	for names, expectedEqual := range map[[2]string]bool{
		{"custody", "Custody"}: true, {"acme-eu", "acme_eu."}: true, {"acme-001", "ACME1"}: true,
		{"rack-1-11", "rack-11-1"}: false, {"rack-1", "rack-10"}: false, {"rack", "rack-0"}: false,
	} {
		if isEqual := protocol.FoldName(names[0]) == protocol.FoldName(names[1]); isEqual != expectedEqual {
			t.Errorf("%q: equality is %t, expected %t", names, isEqual, expectedEqual)
		}
	}
}
