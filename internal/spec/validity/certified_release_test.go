package validity_test

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

func TestCheckpointWithOneSignatureNamesTheFirstRelease(t *testing.T) {
	for count := range record.CertificationQuorum {
		_, err := validity.VerifyCertifiedCheckpoint(nil, &record.Checkpoint{Approvals: make([]protocol.Approval, count)}, 0)
		if err == nil || strings.Contains(err.Error(), "bc3c82c") != (count == 1) {
			t.Errorf("%d signatures yield %v", count, err)
		}
	}
}
