package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// signAction returns action with the signatures of a quorum of authority.
func signAction(authority *protocol.Authority, nonce uint64, action record.Action) *record.SignedAction {
	signed := &record.SignedAction{Expiry: math.MaxInt64, Action: action}
	binary.BigEndian.PutUint64(signed.Nonce[:], nonce)
	signed.Approvals = ledgertest.SignAsCurrentQuorum(authority, signed.ComputeDigest(authority.Genesis.ClusterID))
	return signed
}

// commitAction has the current administrators sign action for each attempt, with one nonce.
func (s *simulation) commitAction(action record.Action, next func()) {
	nonce := s.random.Uint64()
	s.commitRecord(action.Describe(), (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
		return signAction(view.GetAuthority(), nonce, action)
	}, next)
}

// replaceOperators admits up to f+1 operators, and then retires as many honest ones. A restore loses a key that all of
// those held, unless one of their key files still exists.
func (s *simulation) replaceOperators() {
	if len(s.operators) > len(s.genesis.Operators) {
		return
	}
	count := 1 + s.random.IntN(int(s.genesis.CommitteeSize-s.genesis.Threshold)+1)
	departing := slices.DeleteFunc(slices.Clone(s.operators), func(n *node) bool { return n.isCheater })
	s.random.Shuffle(len(departing), func(i, j int) { departing[i], departing[j] = departing[j], departing[i] })
	if count == jointRetirementSize {
		s.replaceJointly(departing[:count], count)
		return
	}
	for _, n := range departing[:count] {
		s.replaceOperator(n)
	}
}

// jointRetirementSize is the number of operators that replaceOperators retires with one action.
const jointRetirementSize = 2

func (s *simulation) replaceOperator(n *node) { s.replaceJointly([]*node{n}, 1) }

// replaceJointly admits admissionCount operators, and retires departing with one action. It ends with a backup, after
// which the retired operators erase their secrets.
func (s *simulation) replaceJointly(departing []*node, admissionCount int) {
	if admissionCount > 0 {
		s.admitOperator(func() { s.replaceJointly(departing, admissionCount-1) })
		return
	}
	var names []string
	for _, n := range departing {
		n.isRetiring, names = true, append(names, n.name)
	}
	s.commitAction(record.NewRetirement(names, false), func() { s.delayStep(4*time.Second, s.takeBackup) })
}

func (s *simulation) signAdmission(view *ledger.View, name string) record.Body {
	admission := ledgertest.NewAdmission(s.genesis, name, name)
	admission.Approvals = ledgertest.SignAsCurrentQuorum(view.GetAuthority(), admission.ComputeDigest(s.genesis.ClusterID))
	return &record.Admit{Admission: admission}
}

// admitOperator starts a new operator, and calls next once it can be drawn.
func (s *simulation) admitOperator(next func()) {
	n := s.addOperator(s.allocateName("operator"))
	n.oldDisks = append(n.oldDisks, n.disk.cloneStores())
	s.startNode(n)
	s.commitRecord("admit "+n.name, (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
		return s.signAdmission(view, n.name)
	}, func() {
		s.waitForCondition("register "+n.name, func() error {
			if operator := s.history.view.Registry.FindOperatorByKey(n.key); operator == nil || !operator.IsDrawable() {
				return fmt.Errorf("%s has no epoch", n.name)
			}
			return nil
		}, next)
	})
}

// destroyKeyFiles removes each honest operator as soon as its status allows the destruction of its key file.
func (s *simulation) destroyKeyFiles() {
	for _, n := range s.operators {
		if !n.isRetiring || n.isCheater || n.process == nil {
			continue
		}
		if status := n.process.operator.GetStatus(); status.Membership == "retired" && len(status.StoredEpochs) == 0 {
			s.logger.Info("key file destroyed", "node", n.name)
			s.crashNode(n)
			s.discardAccusations(n, true)
			n.isDestroyed = true
			s.result.Retirements++
		}
	}
}

// retireCheater follows the theft of a key file.
func (s *simulation) retireCheater() {
	index := slices.IndexFunc(s.operators, func(n *node) bool { return n.isCheater && !n.isRetiring })
	if index < 0 {
		return
	}
	n, nonce := s.operators[index], s.random.Uint64()
	n.isRetiring = true
	s.commitRecord("retire "+n.name, (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
		if view.Registry.FindOperatorByKey(n.key).IsRemoved() {
			return nil
		}
		return signAction(view.GetAuthority(), nonce, &record.Retire{Operator: n.name, Immediate: true})
	}, nil)
}

// rotatePool takes a backup afterwards, which allows the erasure of the retired epochs.
func (s *simulation) rotatePool() {
	latestEpochs := make(map[signature.PublicKey]uint32)
	for _, n := range s.operators {
		operator := s.history.view.Registry.FindOperatorByKey(n.key)
		if epochs := n.readKeyFile().Epochs; operator != nil && operator.Status == state.StatusActive && len(epochs) > 0 {
			latestEpochs[n.key] = epochs[len(epochs)-1].Epoch
		}
	}
	s.commitAction(new(record.RotatePool), func() {
		maps.Copy(s.rotatedEpochs, latestEpochs)
		s.delayStep(4*time.Second, s.takeBackup)
	})
}

// exemptKey exempts a superseded generation, because the exemption of a current one abandons its key.
func (s *simulation) exemptKey() {
	for _, key := range s.history.acknowledged.keys {
		if vault, err := s.history.view.FindVault(key.owner); err == nil && len(vault.Generations) > 1 {
			nonce, index := s.random.Uint64(), vault.Generations[0].IssueIndex
			s.commitRecord("exempt a key", (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
				if len(protocoltest.Require(view.FindVault(key.owner)).Generations) == 1 { // A disaster has lost the reshare.
					return nil
				}
				return signAction(view.GetAuthority(), nonce, ledgertest.NewExemption(view, index))
			}, nil)
			return
		}
	}
}

// moveNode changes only the ledger, because the simulated network has no addresses.
func (s *simulation) moveNode() {
	if s.isMovingNode {
		return
	}
	s.isMovingNode = true
	move := &record.MoveNode{ProposalTime: record.NewTimestamp(s.coalition.GetTime()),
		SetAddress: record.SetAddress{Node: drawElement(s, s.coordinators).name,
			Address: s.allocateName("host") + ".invalid:7410"}}
	s.commitRecord(move.Describe(), (*referee.Node).SubmitAdminAction, func(view *ledger.View) record.Body {
		if !s.areClocksCorrect() { // A leader refuses a proposal time that is in its future.
			return nil
		}
		return signAction(view.GetAuthority(), 0, move)
	}, func() { s.isMovingNode = false })
}

func (s *simulation) addAndRevokeObserver() {
	observer := ledgertest.NewParty(s.allocateName("observer"))
	var addition, revocation record.Action = &record.AddAuditor{Party: observer},
		&record.RevokeAuditor{Name: observer.Name}
	if s.drawBool(0.5) {
		addition, revocation = &record.AddArchivist{Party: observer}, &record.RevokeArchivist{Name: observer.Name}
	}
	s.commitAction(addition, func() {
		s.takeBackupBeforeChange(func() {
			s.commitAction(revocation, func() { s.revoked.observers = append(s.revoked.observers, observer) })
		})
	})
}

func (s *simulation) addAndRevokeTenant() {
	tenant := ledgertest.NewParty(s.allocateName("customer"))
	s.commitAction(&record.AddTenant{Party: tenant}, func() {
		s.takeBackupBeforeChange(func() {
			s.commitAction(&record.RevokeTenant{Name: tenant.Name}, func() {
				s.revoked.certificates = append(s.revoked.certificates, tenant)
			})
		})
	})
}
