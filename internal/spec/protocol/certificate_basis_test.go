package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestUnanimousKeyNeedsAValidBasis(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		honest := s.NewUnanimousDraft()
		protocoltest.Require(s.BuildKey(honest, nil, cluster.VRFKey))
		s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b100, 1), s.CorruptShares(2, 0b100, -1)
		for name, modifyBasis := range map[string]func(*protocol.CertificateBasis){
			"canceling shares":    func(*protocol.CertificateBasis) {},
			"no basis":            func(b *protocol.CertificateBasis) { *b = protocol.CertificateBasis{} },
			"a missing signature": func(b *protocol.CertificateBasis) { b.Signatures = b.Signatures[:2] },
			"other headers":       func(b *protocol.CertificateBasis) { *b = honest.Basis },
			"other bodies": func(b *protocol.CertificateBasis) {
				for index := range b.Dealings {
					b.Dealings[index].Body = honest.Basis.Dealings[index].Body
				}
			},
		} {
			draft := s.NewUnanimousDraft()
			modifyBasis(&draft.Basis)
			if err := s.VerifyUnanimousCertificate(draft.Certificate); err != nil {
				t.Fatal(err)
			}
			if _, err := s.BuildKey(draft, nil, cluster.VRFKey); err == nil {
				t.Errorf("BuildKey accepted a draft with %s on %v", name, curve)
			}
		}
	}
}
