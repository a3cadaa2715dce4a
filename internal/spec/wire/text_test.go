package wire_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestDecodeJSONAcceptsOneValueWithKnownFields(t *testing.T) {
	for content, isValid := range map[string]bool{
		`{"value":"0aFF"}` + "\r\n":                               true,
		`{"list":[{"value":"\":{"},{"value":""}],"value":"0aff"}`: true,
		`{"value":"0aff"}{}`:                                      false,
		`{"value":"0aff"} }`:                                      false,
		`{"value":"0af"}`:                                         false,
		`{"unknown":1}`:                                           false,
		`{"Value":"0aff"}`:                                        false,
		`{"value":"00","list":[{}],"value":"0aff"}`:               false,
		`{"list":[{"value":"a","value":"b"}],"value":"0aff"}`:     false,
	} {
		var target struct {
			Value wire.Hex `json:"value"`
			List  []struct {
				Value string `json:"value"`
			} `json:"list"`
		}
		if err := wire.DecodeJSON([]byte(content), &target); (err == nil) != isValid ||
			isValid && target.Value.String() != "0aff" {
			t.Errorf("DecodeJSON(%q) returned %s and %v, expected validity %t", content, target.Value, err, isValid)
		}
	}
}
