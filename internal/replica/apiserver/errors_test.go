package apiserver

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestEveryReasonOfTheAPIHasAStatusCode(t *testing.T) {
	for value, name := range keyforgev1.Reason_name {
		if _, found := codeByReason[refusal.Reason(value)]; found != (value != 0) {
			t.Errorf("the presence of a status code for %s is %t", name, found)
		}
	}
}
