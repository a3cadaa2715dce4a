package verify_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestLedgerSignedByAKeyThatItReplacesIsRefused(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version3
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	node := protocol.Party{Name: "referee-1", Key: ledgertest.NewParty("new").Key}
	f.CommitAction(ledgertest.NewVRFKeyChange(f.GetView().GetAuthority(), "vrf-2", node))
	checker := protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(f.Genesis)))
	for _, firstKey := range []string{"referee-1", "new"} {
		checkpoint := f.GetView().ComputeCheckpoint()
		for signer, name := range []string{firstKey, "referee-2", "referee-3"} {
			checkpoint.Approvals = append(checkpoint.Approvals, protocol.Approval{Signer: uint8(signer),
				Signature: protocoltest.NewKey(name).Sign(checkpoint.ComputeDigest(f.Genesis.ClusterID))})
		}
		var file strings.Builder
		protocoltest.Require(&file, export.WriteLedger(&file, f.GetView(), checkpoint))
		stripped := regexp.MustCompile(`,"authority":\[.*\]`).ReplaceAllString(file.String(), "")
		for content, isValid := range map[string]bool{file.String(): firstKey == "new", stripped: false} {
			if _, err := checker.VerifyLedger(t.Context(), strings.NewReader(content), t.TempDir()); (err == nil) != isValid {
				t.Errorf("key %s, changes omitted %t: the error is %v", firstKey, content == stripped, err)
			}
		}
	}
}
