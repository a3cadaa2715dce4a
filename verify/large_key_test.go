package verify_test

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// padKeyFile inserts half of export.MaxKeyFileSize in spaces before each of the first two generations.
func padKeyFile(text string, padding []byte) io.Reader {
	var parts []io.Reader
	for index, part := range strings.SplitAfterN(text, "\n    {", 3) {
		if index > 0 {
			parts = append(parts, bytes.NewReader(padding))
		}
		parts = append(parts, strings.NewReader(part))
	}
	return io.MultiReader(parts...)
}

func TestKeyFileAboveTheSizeLimitIsVerifiedByGeneration(t *testing.T) {
	h, padding := getHistory(), bytes.Repeat([]byte(" "), export.MaxKeyFileSize/2)
	text, expected := string(h.keyFile), protocoltest.Require(h.checker.VerifyKey(bytes.NewReader(h.keyFile)))
	if report, err := h.checker.VerifyKey(padKeyFile(text, padding)); err != nil || !reflect.DeepEqual(report, expected) {
		t.Fatalf("the report is %v with error %v, expected %v", report, err, expected)
	}
	unclosed := strings.TrimSuffix(text, "}\n")
	for expectedError, modified := range map[string]string{
		"follows the generations":     unclosed + `,"tenant":"other"}`,
		`"generations" appears twice`: unclosed + `,"generations":[]}`,
		"unexpected EOF":              unclosed,
		"data follows":                text + "{}",
		`"Descriptor" is unknown`:     strings.Replace(text, `"descriptor"`, `"Descriptor"`, 1),
	} {
		_, err := h.checker.VerifyKey(padKeyFile(modified, padding))
		requireError(t, err, expectedError)
	}
	_, err := h.checker.VerifyKey(padKeyFile(text, bytes.Repeat(padding, 2)))
	requireError(t, err, "exceed the limit")
}
