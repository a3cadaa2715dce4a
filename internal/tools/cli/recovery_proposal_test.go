package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

func TestRecoveryKeepsAnApprovalThatIsWrittenMeanwhile(t *testing.T) {
	directory, genesis := t.TempDir(), protocoltest.NewCluster(4, 4, 3).Genesis
	getPath := func(name string) string { return filepath.Join(directory, name) }
	own := protocoltest.Require(identity.CreateClientCredentials("own", getPath("own.crt"), getPath("own.key")))
	for _, name := range []string{"other", "absent"} {
		genesis.Administrators = append(genesis.Administrators,
			protocol.Party{Name: name, Key: protocoltest.NewKey(name).GetPublicKey()})
	}
	genesis.Administrators = append(genesis.Administrators, protocol.Party{Name: "own", Key: own.Key.GetPublicKey()})
	genesis.AdministratorQuorum = 3
	for index := range genesis.Operators {
		admission := &genesis.Operators[index]
		for _, signer := range []uint8{1, 2} {
			admission.Approvals = append(admission.Approvals, protocol.Approval{Signer: signer, Signature: protocoltest.NewKey(
				genesis.Administrators[signer].Name).Sign(admission.ComputeDigest(genesis.ClusterID))})
		}
	}
	call, _ := startStubCluster(t, genesis, 0, false)
	call.profile = getPath("profile.toml")
	action := &record.RecoverLedger{RestartTerm: 1, Size: 1, CertifiedSize: 1}
	proposal := administration.NewProposal(genesis, []*administration.Change{newActionChange(action, time.Hour)})
	for name, content := range map[string][]byte{"genesis.json": protocoltest.EncodeGenesis(genesis),
		"recovery.json": protocoltest.Require(proposal.Encode()), "profile.toml": []byte("genesis = 'genesis.json'\n" +
			"certificate = 'own.crt'\nprivate_key = 'own.key'\nendpoints = ['127.0.0.1:1']\n")} {
		protocoltest.Require(0, os.WriteFile(getPath(name), content, 0o600))
	}
	result := make(chan error, 1)
	protocoltest.Require(0, fileio.UpdateFile(t.Context(), getPath("recovery.json"), administration.MaxFileSize,
		func([]byte) ([]byte, error) {
			go func() {
				_, err := authorizeRecovery(t.Context(), call, action, getPath("recovery.json"))
				result <- err
			}()
			time.Sleep(time.Second) // The command reads the file without the other approval.
			protocoltest.Require(0, proposal.Approve(protocoltest.NewKey("other")))
			return proposal.Encode()
		}))
	if err := <-result; !strings.Contains(fmt.Sprint(err), "lacks 1 signature") {
		t.Errorf("the error is %v, expected that one signature is missing", err)
	}
	stored := protocoltest.Require(administration.ParseProposal(genesis,
		protocoltest.Require(os.ReadFile(getPath("recovery.json")))))
	if signers := stored.ListSigners(); len(signers) != 2 {
		t.Errorf("the signers are %q, expected other and own", signers)
	}
}
