package protocol_test

import (
	"slices"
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

func TestPreparedCredentialsChangeNoVerdict(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	s := cluster.NewSession(protocoltest.Curves[0])
	var valid []protocol.Credential
	for index := range s.Members {
		valid = append(valid, cluster.GetOperator(&s.Members[index]).Credential)
	}
	forged, swapped := slices.Clone(valid), slices.Clone(valid)
	forged[3].EpochKeys.Signature[0] ^= 1
	swapped[0], swapped[1] = swapped[1], swapped[0]
	for name, credentials := range map[string][]protocol.Credential{"valid": valid, "forged": forged, "swapped": swapped} {
		verifier := protocol.NewCredentialVerifier(cluster.Genesis)
		var encoded [][]byte
		for _, credential := range protocol.EncodeCredentials(credentials) {
			encoded = append(encoded, credential)
		}
		verifier.PrepareCredentials(append(encoded, []byte("malformed")))
		if err := verifier.VerifyCommittee(s.Session, credentials); (err == nil) != (name == "valid") {
			t.Errorf("the error for the %s credentials is %v", name, err)
		}
	}
}
