package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestExcerptYieldsAShareOnlyIfItIsValid(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	session := cluster.NewSession(group.Secp256k1)
	receiver := protocoltest.Require(cluster.Operators[0].Keyring.NewReceiver(session.Session))
	excerpts := session.ListExcerpts(&session.NewCertificate().Transcript)
	for name, change := range map[string]func(*protocol.Excerpt){
		"valid":              func(*protocol.Excerpt) {},
		"another ciphertext": func(e *protocol.Excerpt) { e.Ciphertext = excerpts[1].Ciphertext },
		"no ciphertext":      func(e *protocol.Excerpt) { e.Ciphertext = nil },
		"no commitments":     func(e *protocol.Excerpt) { e.Commitments = nil },
		"unknown dealer":     func(e *protocol.Excerpt) { e.Qualified.Add(5) },
	} {
		excerpt := excerpts[0]
		change(&excerpt)
		if _, _, err := receiver.DeriveJointShare(&excerpt); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
