package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// changeAuthority commits the result of create, and reports true, unless another change is in progress. Every attempt
// submits the same signed change.
func (s *simulation) changeAuthority(create func(*protocol.Authority) *record.ChangeAuthority) bool {
	previous := s.history.view.GetAuthority()
	// A restored ledger can lack a change that nodes follow. The administrators sign no second one with its number.
	if s.isChangingAuthority || s.isReplacingNodeKey || s.findLatestAuthority().Number > previous.Number {
		return false
	}
	s.isChangingAuthority = true
	signed := signAction(previous, 0, create(previous))
	finishChange := func() {
		if !slices.Equal(previous.Administrators, s.history.view.GetAuthority().Administrators) {
			s.revoked.quorums = append(s.revoked.quorums, previous)
		}
		s.isChangingAuthority = false
	}
	if s.drawBool(0.6) {
		s.commitRecord(signed.Action.Describe(), (*referee.Node).SubmitAdminAction,
			func(*ledger.View) record.Body { return signed }, finishChange)
		return true
	}
	// The API of every replica accepts a change that the leader has ignored.
	s.waitForCondition(signed.Action.Describe(), func() error {
		if s.history.view.GetAuthority().Number > previous.Number {
			return nil
		}
		if n := drawElement(s, s.referees); n.process != nil {
			validity.LearnAuthority(n.authority, [][]byte{wire.Encode(signed)})
		}
		return errors.New("the ledger lacks the change")
	}, finishChange)
	return true
}

func (s *simulation) replaceAdministrator() {
	s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		return ledgertest.NewAdministratorChange(authority, s.allocateName("administrator"))
	})
}

func (s *simulation) newVRFKeyChange(authority *protocol.Authority, nodes ...protocol.Party) *record.ChangeAuthority {
	key, change := protocoltest.NewKey(s.allocateName("vrf")), record.NewChangeAuthority(authority)
	change.Nodes, change.VRFKey = nodes, key.GetPublicKey()
	for _, replica := range authority.Referees {
		if index := protocol.FindPartyByName(nodes, replica.Name); index >= 0 {
			replica = nodes[index]
		}
		change.SealedVRFKeys = append(change.SealedVRFKeys, sealDeterministically(replica.Key, key.GetSeed()))
	}
	return change
}

func (s *simulation) replaceVRFKey() {
	s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		return s.newVRFKeyChange(authority)
	})
}

func (s *simulation) replaceNodeKey() {
	s.replaceKeyOf(drawElement(s, slices.Concat(s.referees, s.coordinators)))
}

// replaceKeyOf restarts n with its new key once a replica lists that, because the others may then refuse the old one.
func (s *simulation) replaceKeyOf(n *node) {
	key := protocoltest.NewKey(s.allocateName(n.name))
	party := protocol.Party{Name: n.name, Key: key.GetPublicKey()}
	isStarted := s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		if n.role == roleReferee {
			return s.newVRFKeyChange(authority, party)
		}
		change := record.NewChangeAuthority(authority)
		change.Nodes = []protocol.Party{party}
		return change
	})
	if !isStarted {
		return
	}
	s.isReplacingNodeKey = true
	s.waitForCondition("list the new key of "+n.name, func() error {
		if !slices.ContainsFunc(s.referees, func(replica *node) bool {
			return replica.authority.GetAuthority().HasListedNodeKey(party.Key)
		}) {
			return errors.New("no replica lists it")
		}
		return nil
	}, func() {
		s.delayStep(time.Second, func() {
			keys := n.readKeyFile()
			keys.SigningKey = key
			n.keyFile = protocoltest.Require(keys.Encode())
			s.restartNode(n, 0)
			s.waitForCondition("restart "+n.name, n.checkRunning, func() { s.isReplacingNodeKey = false })
		})
	})
}

// checkAuthorities requires that every node knows the authority of the ledger.
func (s *simulation) checkAuthorities() error {
	expected := s.history.view.GetAuthority()
	for _, n := range s.nodes {
		if known := n.authority.GetAuthority(); !n.isDestroyed && known.ComputeDigest() != expected.ComputeDigest() {
			return fmt.Errorf("%s knows authority change %d, expected change %d of the ledger", n.name, known.Number,
				expected.Number)
		}
	}
	return nil
}
