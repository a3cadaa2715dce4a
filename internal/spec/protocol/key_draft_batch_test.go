package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newKeyBuilds returns unanimous drafts with hints, on alternating curves.
func newKeyBuilds(cluster *protocoltest.Cluster, count int) (builds []*protocol.KeyBuild) {
	for index := range count {
		s := cluster.NewSession(protocoltest.Curves[index%len(protocoltest.Curves)])
		draft := s.NewUnanimousDraft()
		certificate := draft.Certificate
		certificate.ProofHints = s.ComputeProofHints(certificate)
		certificate.ProofHints.AddEndorsements(certificate.Endorsements)
		builds = append(builds, &protocol.KeyBuild{Session: s.Session, Draft: draft, VRFKey: protocoltest.NewKey("vrf")})
	}
	return builds
}

func TestBuildKeysRefusesExactlyTheInvalidDrafts(t *testing.T) {
	const buildCount = 5
	cluster := protocoltest.NewCluster(7, 7, 5)
	for name, corruptCertificate := range map[string]func(*protocol.Certificate){
		"header":               func(c *protocol.Certificate) { c.Headers[2].Signature[40]++ },
		"endorsement":          func(c *protocol.Certificate) { c.Endorsements[6][40]++ },
		"non-canonical scalar": func(c *protocol.Certificate) { c.Endorsements[0][63] = 0xff },
		"small-order nonce":    func(c *protocol.Certificate) { clear(c.Endorsements[0][:32]) },
		"proof of possession":  func(c *protocol.Certificate) { c.Possession[len(c.Possession)-9]++ },
		"number of signatures": func(c *protocol.Certificate) { c.Endorsements = c.Endorsements[1:] },
	} {
		for invalidIndex := range buildCount + 1 {
			builds := newKeyBuilds(cluster, buildCount)
			if invalidIndex < buildCount {
				corruptCertificate(builds[invalidIndex].Draft.Certificate)
			}
			protocol.BuildKeys(builds)
			for index, b := range builds {
				if isRefused := b.Err != nil; isRefused != (index == invalidIndex) || isRefused != (b.Key == nil) {
					t.Fatalf("%s of draft %d: draft %d has the error %v", name, invalidIndex, index, b.Err)
				}
				if b.Key != nil {
					if err := b.Session.VerifyKeyRecord(b.Key.Record, b.VRFKey.GetPublicKey()); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
	}
}
