package wire_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestDecodeJSONAcceptsOneValueWithKnownFields(t *testing.T) {
	for content, isValid := range map[string]bool{
		`{"Value":"0aFF"}` + "\r\n": true,
		`{"Value":"0aff"}{}`:        false,
		`{"Value":"0aff"} }`:        false,
		`{"Value":"0af"}`:           false,
		`{"Unknown":1}`:             false,
	} {
		var target struct{ Value wire.Hex }
		if err := wire.DecodeJSON([]byte(content), &target); (err == nil) != isValid ||
			isValid && target.Value.String() != "0aff" {
			t.Errorf("DecodeJSON(%q) returned %s and %v, expected validity %t", content, target.Value, err, isValid)
		}
	}
}
