package protocol_test

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestLargestCredentialFitsItsLimitAndHasOnlyItsName(t *testing.T) {
	credential, name := protocoltest.NewCluster(4, 4, 3).Operators[0].Credential, strings.Repeat("n", protocol.MaxNameSize)
	credential.Admission.Name, credential.Admission.FailureDomain, credential.EpochKeys.Epoch = name, name, 1<<32-1
	credential.Admission.Approvals = make([]protocol.Approval, protocol.MaxAdministratorCount)
	var decoded protocol.EncodedCredential
	encoded := protocol.EncodeCredentials([]protocol.Credential{credential})
	requireSuccess(t, wire.Decode(wire.Encode(&encoded[0]), &decoded))
	if !decoded.HasName(name) || decoded.HasName(name[1:]) || decoded.HasName("m"+name[1:]) || decoded[:9].HasName(name) {
		t.Error("HasName does not accept exactly the operator's name")
	}
}
