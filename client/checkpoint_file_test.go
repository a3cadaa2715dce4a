package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// replaceReplicaKey returns previous after a change that gives the first replica the key with keyName.
func replaceReplicaKey(previous *protocol.Authority, keyName string) *protocol.Authority {
	change := ledgertest.NewVRFKeyChange(previous, "vrf-"+keyName,
		protocol.Party{Name: previous.Referees[0].Name, Key: ledgertest.NewParty(keyName).Key})
	return protocoltest.Require(validity.ExtendAuthority(previous,
		wire.Encode(ledgertest.SignCurrentAction(previous, change))))
}

func TestProcessesShareTheAuthorityFile(t *testing.T) {
	genesis, path := ledgertest.NewCluster(5, 4, 3).Genesis, filepath.Join(t.TempDir(), "checkpoint")
	openTracker := func() *protocol.AuthorityTracker {
		tracker := protocol.NewAuthorityTracker(genesis)
		protocoltest.Require(authorityfile.OpenStore(tracker, path+".authority", t.Context().Done(),
			func(err error) { t.Error(err) }))
		return tracker
	}
	idle, active := openTracker(), openTracker()
	pin := protocoltest.Require(loadCheckpointPin(idle, nil,
		protocoltest.Require(openStateFile(&Config{CheckpointFile: path}))))
	first := replaceReplicaKey(active.GetAuthority(), "first")
	active.AdvanceTo(replaceReplicaKey(first, "second"))
	idle.AdvanceTo(first)
	if number := openTracker().GetAuthority().Number; number != 2 {
		t.Errorf("the authority file has %d changes, expected 2", number)
	}

	saved := &record.Checkpoint{Size: 9}
	saved.Approvals = []protocol.Approval{{Signature: protocoltest.NewKey("second").Sign(
		saved.ComputeDigest(genesis.ClusterID))}}
	writeJSONFile(t, path+stateFileSuffix, savedState{Checkpoint: &savedCheckpoint{Checkpoint: *saved}})
	pin.latest.Store(&record.Checkpoint{Size: 5})
	requireErrorText(t, pin.closePin(), "")
}

func TestResetCheckpointForgetsCachedCredentials(t *testing.T) {
	f := newForgeryFixture(t)
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	protocoltest.Require(f.client.GetKey(t.Context(), "vault"))
	// On the lost ledger, each operator ID named another operator.
	credentials := f.client.verifier.credentials
	values := credentials.Values()
	for index, id := range credentials.Keys() {
		credentials.Add(id, values[(index+1)%len(values)])
	}
	f.client.keys.Purge()
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "committee of session")
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "")
}

func TestDamagedCheckpointFileFailsARunningClient(t *testing.T) {
	f := newForgeryFixture(t)
	f.client.pin.file.state = &stateFile{basePath: filepath.Join(t.TempDir(), "checkpoint")}
	requireErrorText(t, os.WriteFile(f.client.pin.file.state.getPath(), []byte("{"), 0o600), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "if it is damaged")
}
