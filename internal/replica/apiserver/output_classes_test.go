package apiserver

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestEveryProcedureHasAnOutputClass(t *testing.T) {
	service := keyforgev1.File_keyforge_v1_keyforge_proto.Services().ByName("KeyforgeService")
	for index := range service.Methods().Len() {
		procedure := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(index).Name())
		if _, found := outputClasses[procedure]; !found {
			t.Errorf("outputClasses lacks %s; decide what it waits for, with Outputs in docs/witnesses.md", procedure)
		}
	}
}
