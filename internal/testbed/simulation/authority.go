package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee"
)

// sealedVRFKeys holds the first encryption of each VRF key for each set of replica keys. Encryption is randomized, and
// would change the trace digest of a repeated run.
var sealedVRFKeys sync.Map

// changeAuthority commits one change at a time, and resubmits the same signed change. The next can start after finish
// has called its argument.
func (s *simulation) changeAuthority(
	create func(*protocol.Authority) *record.ChangeAuthority, finish func(done func()),
) {
	if s.isChangingAuthority {
		return
	}
	s.isChangingAuthority = true
	previous := s.history.view.GetAuthority()
	signed := signAction(previous, 0, create(previous))
	s.commitRecord(signed.Action.Describe(), (*referee.Node).SubmitAdminAction,
		func(*ledger.View) record.Body { return signed }, func() {
			if !slices.Equal(previous.Administrators, s.history.view.GetAuthority().Administrators) {
				s.revoked.quorums = append(s.revoked.quorums, previous)
			}
			finish(func() { s.isChangingAuthority = false })
		})
}

func finishAtOnce(done func()) { done() }

func (s *simulation) replaceAdministrator() {
	s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		return ledgertest.NewAdministratorChange(authority, s.allocateName("administrator"))
	}, finishAtOnce)
}

func (s *simulation) newVRFKeyChange(authority *protocol.Authority, nodes ...protocol.Party) *record.ChangeAuthority {
	change := ledgertest.NewVRFKeyChange(authority, s.allocateName("vrf"), nodes...)
	sealed, _ := sealedVRFKeys.LoadOrStore(fmt.Sprint(change.VRFKey, authority.Referees, nodes), change.SealedVRFKeys)
	change.SealedVRFKeys = sealed.([]identity.SealedSecret)
	return change
}

func (s *simulation) replaceVRFKey() {
	s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		return s.newVRFKeyChange(authority)
	}, finishAtOnce)
}

func (s *simulation) replaceNodeKey() {
	s.replaceKeyOf(drawElement(s, slices.Concat(s.referees, s.coordinators)))
}

// replaceKeyOf restarts n with its new key once the change is committed, and waits until a replica has rejoined.
func (s *simulation) replaceKeyOf(n *node) {
	key := protocoltest.NewKey(s.allocateName(n.name))
	party := protocol.Party{Name: n.name, Key: key.GetPublicKey()}
	s.changeAuthority(func(authority *protocol.Authority) *record.ChangeAuthority {
		if n.role == roleReferee {
			return s.newVRFKeyChange(authority, party)
		}
		change := record.NewChangeAuthority(authority)
		change.Nodes = []protocol.Party{party}
		return change
	}, func(done func()) {
		s.delayStep(time.Second, func() {
			keys := n.readKeyFile()
			keys.SigningKey = key
			n.keyFile = protocoltest.Require(keys.Encode())
			s.restartNode(n, 0)
			s.waitForCondition("restart "+n.name, n.checkRunning, done)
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
