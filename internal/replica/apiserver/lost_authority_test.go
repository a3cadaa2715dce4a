package apiserver_test

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestResetDropsAnAuthorityChangeThatARestoreHasLost(t *testing.T) {
	for _, isResetFirst := range []bool{true, false} {
		s := startRestorableService(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
		requireSuccess(t, s.runCreateCommand(t, "lost"))
		s.restoreLedger(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		resetCheckpoint := func(endpointCount int) (isChanged bool) {
			c := s.openProcess(t, client.Config{IgnoreCheckpoint: true, Endpoints: s.endpoints[:endpointCount]})
			previous := slices.Concat(c.ListAuthorityChanges()...)
			requireSuccess(t, errors.Join(c.ResetCheckpoint(), c.Close()))
			return !slices.Equal(previous, slices.Concat(s.openProcess(t, client.Config{}).ListAuthorityChanges()...))
		}
		if resetCheckpoint(2) {
			t.Fatal("two replicas have removed an authority change from the client")
		}
		if isResetFirst && !resetCheckpoint(5) {
			t.Error("the reset has kept the lost authority change")
		}
		s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2"))
		s.fixture.VRFKey = protocoltest.NewKey("vrf-2")
		if !isResetFirst {
			requireError(t, s.runCreateCommand(t, "new"), client.ErrVerification, "different authority changes with number 1")
			resetCheckpoint(5)
		}
		requireSuccess(t, s.runCreateCommand(t, "new"))
		if resetCheckpoint(5) {
			t.Error("the reset has dropped an authority change that the ledger holds")
		}
	}
}

func TestClientThatIgnoresItsCheckpointListsKeysDespiteALostVRFChange(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		s := startRestorableService(t)
		replaceVRFKey := func(name string) {
			s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), name))
			s.fixture.VRFKey = protocoltest.NewKey(name)
		}
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		replaceVRFKey("lost")
		requireSuccess(t, s.runCreateCommand(t, "lost"))
		s.restoreLedger(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		if isRepeated {
			replaceVRFKey("repeated")
		}
		s.issueKeys("new")
		if isRepeated { // Two replicas must not remove a change.
			c := s.openProcess(t, client.Config{IgnoreCheckpoint: true, Endpoints: s.endpoints[:2]})
			requireError(t, findFirstError(c.ListKeys(t.Context(), "")), client.ErrVerification, "offset proof")
		}
		path := s.checkpointPath + ".authority"
		stored := protocoltest.Require(os.ReadFile(path))
		c := s.openProcess(t, client.Config{IgnoreCheckpoint: true, Endpoints: s.endpoints})
		requireSuccess(t, findFirstError(c.ListKeys(t.Context(), "")))
		if !slices.Equal(stored, protocoltest.Require(os.ReadFile(path))) {
			t.Error("the listing has changed the authority file")
		}
		requireSuccess(t, errors.Join(c.ResetCheckpoint(), c.Close()))
		restarted := s.openProcess(t, client.Config{})
		if !slices.EqualFunc(restarted.ListAuthorityChanges(), s.fixture.GetView().GetAuthority().ListChanges(0),
			slices.Equal) {
			t.Error("after the reset, the authority file differs from the ledger's changes")
		}
		protocoltest.Require(restarted.GetKey(t.Context(), "new"))
	}
}

func TestResetKeepsTheAuthorityFileIfTheReplicasHoldItsChanges(t *testing.T) {
	s := startRestorableService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
	requireSuccess(t, s.runCreateCommand(t, "vault"))
	// A link keeps the file's inode from being reused.
	path := s.checkpointPath + ".authority"
	requireSuccess(t, os.Link(path, path+".link"))
	requireSuccess(t, s.openProcess(t, client.Config{Endpoints: s.endpoints}).ResetCheckpoint())
	if !os.SameFile(protocoltest.Require(os.Stat(path)), protocoltest.Require(os.Stat(path+".link"))) {
		t.Error("the reset has replaced the authority file")
	}
}

func TestEmptyResponseCarriesTheAuthorityChanges(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
		request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost,
			"https://"+s.endpoints[0]+keyforgev1.KeyforgeServiceListVerdictsProcedure, nil))
		request.Header = http.Header{"Content-Type": {"application/proto"}, apilink.AuthorityNumberHeader: {"0"}}
		response, err := s.newHTTPClient("alice", true).Do(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		if count := len(response.Header[apilink.AuthorityChangeHeader]); response.ContentLength != 0 || count != 1 {
			t.Errorf("the response has %d bytes and %d changes, expected 0 and 1", response.ContentLength, count)
		}
	})
}

func TestFailedAuthoritySavePrecedesTheCheckpointAndIsRepeated(t *testing.T) {
	for _, isClosedAtOnce := range []bool{true, false} {
		s := startRestorableService(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
		lockPath := s.checkpointPath + ".authority.lock"
		requireSuccess(t, os.Symlink("missing/lock", lockPath))
		process := s.openProcess(t, client.Config{})
		protocoltest.Require(process.CreateKey(t.Context(), "vault", client.CreateOptions{}))
		if isClosedAtOnce {
			if err := process.Close(); err == nil || s.readSavedSize() != 0 {
				t.Errorf("Close returned %v at saved size %d, expected an error and no checkpoint", err, s.readSavedSize())
			}
			continue
		}
		requireSuccess(t, os.Remove(lockPath))
		for deadline := time.Now().Add(time.Minute); s.readSavedSize() == 0 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		if count := len(s.openProcess(t, client.Config{}).ListAuthorityChanges()); count != 1 || s.readSavedSize() == 0 {
			t.Errorf("the files hold %d changes and size %d, expected 1 and a checkpoint", count, s.readSavedSize())
		}
		requireSuccess(t, process.Close())
	}
}

// The restored ledger holds every certified entry, as after a recovery without loss.
func TestKnownIssueClientKeepsAnUncertifiedAuthorityChange(t *testing.T) {
	s := startRestorableService(t)
	commitCertifiedEntries := func() {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	}
	commitCertifiedEntries()
	s.witnessedView.Store(s.fixture.GetView())
	s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
	c := s.openProcess(t, client.Config{})
	requireSuccess(t, errors.Join(selectError(c.GetReplicaStatus(t.Context(), 0)), c.Close()))

	s.restoreLedger(t)
	commitCertifiedEntries()
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2"))
	s.fixture.VRFKey = protocoltest.NewKey("vrf-2")
	knownissue.Bug{Name: "uncertified-change-splits-client"}.ExpectFailure(t, func() error {
		err := s.runCreateCommand(t, "new")
		if err != nil {
			requireError(t, err, client.ErrVerification, "different authority changes with number 1")
		}
		return err
	})
	c = s.openProcess(t, client.Config{IgnoreCheckpoint: true, Endpoints: s.endpoints})
	requireSuccess(t, errors.Join(c.ResetCheckpoint(), c.Close()))
	requireSuccess(t, s.runCreateCommand(t, "new"))
}
