package simulation

import (
	"crypto"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	enrollmentDelay = 2 * time.Second
	closingDelay    = 3500 * time.Millisecond
)

// tenant holds the private keys of one tenant of the genesis.
type tenant struct {
	name string
	// certificateName is the argument of protocoltest.NewKey for the current certificate.
	certificateName string
	// spendingKeys holds every key that the tenant has generated.
	spendingKeys []*spendingKey
	// isChanging is set during a change of the certificate or the spending key.
	isChanging bool
	// hasUnacceptedLoss is set from a restore until the tenant first submits its acceptance.
	hasUnacceptedLoss bool
}

type spendingKey struct {
	crypto.Signer
	public protocol.SpendingKey
	// isEnrolled is set once a ledger has shown the key as active or pending, and isRevoked once a later one has not.
	isEnrolled, isRevoked bool
}

func (t *tenant) getCertificate() *signature.PrivateKey {
	return protocoltest.NewKey(t.certificateName)
}

// findSpendingKey returns nil if credential is nil or revoked.
func (t *tenant) findSpendingKey(credential *state.SpendingCredential) *spendingKey {
	for _, key := range t.spendingKeys {
		if credential != nil && slices.Equal(key.public, credential.Key) && !key.isRevoked {
			return key
		}
	}
	return nil
}

func (s *simulation) findTenant(name string) *tenant {
	return s.tenants[protocol.FindPartyByName(s.genesis.Tenants, name)]
}

func (s *simulation) generateSpendingKey(t *tenant) *spendingKey {
	signer := protocoltest.NewKey(s.allocateName("spending")).GetSigner()
	key := &spendingKey{Signer: signer, public: ledgertest.EncodeKey(signer)}
	t.spendingKeys = append(t.spendingKeys, key)
	return key
}

func getEnrollment(view *ledger.View, t *tenant) *state.Enrollment {
	return protocoltest.Require(view.GetEnrollment(t.name))
}

// monitorSpendingKeys marks the keys that view shows for the first time, and those that it no longer shows.
func (s *simulation) monitorSpendingKeys(view *ledger.View) {
	for _, t := range s.tenants {
		enrollment := getEnrollment(view, t)
		for _, key := range t.spendingKeys {
			if key == t.findSpendingKey(enrollment.Active) || key == t.findSpendingKey(enrollment.Pending) {
				key.isEnrolled = true
			} else if key.isEnrolled && !s.isRecovering {
				key.isRevoked = true
			}
		}
	}
}

// startChange runs change, which calls done at its end, unless another change of t is in progress.
func (t *tenant) startChange(change func(done func())) {
	if !t.isChanging {
		t.isChanging = true
		change(func() { t.isChanging = false })
	}
}

func (s *simulation) commitTenantRecord(name string, create func(*ledger.View) record.Body, next func()) {
	s.commitRecord(name, (*referee.Node).SubmitTenantRecord, create, next)
}

// enrollSpendingKey enrolls a new key, unless one is pending. The recovery key signs if the tenant has a credential
// chain, and otherwise the certificate and, with usesActiveKey, the active key.
func (s *simulation) enrollSpendingKey(t *tenant, usesActiveKey bool, next func()) {
	key := s.generateSpendingKey(t)
	s.commitTenantRecord("enroll for "+t.name, func(view *ledger.View) record.Body {
		enrollment := getEnrollment(view, t)
		if key.isEnrolled || enrollment.Pending != nil {
			return nil
		}
		if enrollment.Chain != nil {
			return s.signLink(enrollment.Chain, t, key)
		}
		var predecessor crypto.Signer
		if active := t.findSpendingKey(enrollment.Active); active != nil && usesActiveKey {
			predecessor = active
		}
		return ledgertest.NewEnroll(view, t.name, t.getCertificate().GetSigner(), key, predecessor)
	}, next)
}

// signLink takes the sequence from the clock, as the SDK does, so that the link outranks those of a lost branch.
func (s *simulation) signLink(chain *protocol.CredentialChain, t *tenant, key *spendingKey) record.Body {
	link := &protocol.ChainLink{SpendingKey: key.public,
		Sequence: max(chain.GetHighestLink().Sequence+1, uint64(s.coalition.GetTime().UnixMilli()))}
	link.Signature = ledgertest.SignDigest(ledgertest.GetRecoveryKey(t.name),
		link.ComputeDigest(chain.Root.ComputeDigest(s.genesis.ClusterID))).Value
	return &record.ExtendChain{Chain: protocol.CredentialChain{Root: chain.Root, Latest: link}}
}

// approveRedraw adds the spending key's signature, if the tenant has a credential chain.
func (t *tenant) approveRedraw(view *ledger.View, redraw *record.RequestRedraw) {
	enrollment := getEnrollment(view, t)
	if key := t.findSpendingKey(enrollment.Active); key != nil && enrollment.Chain != nil {
		redraw.Approval = ledgertest.SignDigest(key, redraw.ComputeDigest(view.Genesis.ClusterID))
	}
}

func (s *simulation) replaceSpendingKey() {
	t := drawElement(s, s.tenants)
	t.startChange(func(done func()) { s.enrollSpendingKey(t, true, done) })
}

// enrollAndCancel enrolls with the certificate alone. The key takes effect if the cancellation is late.
func (s *simulation) enrollAndCancel() { s.enrollAndCancelFor(drawElement(s, s.tenants)) }

func (s *simulation) enrollAndCancelFor(t *tenant) {
	createCancellation := func(view *ledger.View) record.Body {
		enrollment := getEnrollment(view, t)
		if enrollment.Pending == nil {
			return nil
		}
		signer := t.getCertificate().GetSigner()
		if active := t.findSpendingKey(enrollment.Active); active != nil && !enrollment.IsPendingEndorsed {
			signer = active
		}
		return &record.CancelEnrollment{ID: enrollment.ID, Signature: *ledgertest.SignDigest(signer,
			enrollment.ID.ComputeCancellationDigest(s.genesis.ClusterID))}
	}
	t.startChange(func(done func()) {
		s.enrollSpendingKey(t, false, func() {
			s.takeBackupBeforeChange(func() { s.commitTenantRecord("cancel for "+t.name, createCancellation, done) })
		})
	})
}

// rotateCertificate approves a new certificate, has it added, and has the old one revoked.
func (s *simulation) rotateCertificate() {
	t := drawElement(s, s.tenants)
	name := s.allocateName(t.name)
	key := protocoltest.NewKey(name)
	old := protocol.Party{Name: t.name, Key: t.getCertificate().GetPublicKey()}
	createApproval := func(view *ledger.View) record.Body {
		enrollment := getEnrollment(view, t)
		if active := t.findSpendingKey(enrollment.Active); active != nil && enrollment.Chain == nil {
			return ledgertest.NewEnrollWithRecoveryKey(view, t.name, key.GetSigner(), active, active, nil)
		}
		return nil
	}
	if getEnrollment(s.history.view, t).Pending != nil {
		return
	}
	t.startChange(func(done func()) {
		s.commitTenantRecord("approve "+name, createApproval, func() {
			s.commitAction(&record.AddTenantKey{Party: protocol.Party{Name: t.name, Key: key.GetPublicKey()}}, func() {
				t.certificateName = name
				s.commitAction(&record.RevokeTenantKey{Party: old}, func() {
					s.revoked.certificates = append(s.revoked.certificates, old)
					done()
				})
			})
		})
	})
}

// authorizeExport records the permission to export the shares of a key.
func (s *simulation) authorizeExport() {
	if len(s.history.acknowledged.keys) == 0 {
		return
	}
	key := drawElement(s, s.history.acknowledged.keys)
	t := s.findTenant(key.owner.Tenant)
	s.commitTenantRecord("authorize an export of "+key.owner.VaultID, func(view *ledger.View) record.Body {
		enrollment := getEnrollment(view, t)
		active := t.findSpendingKey(enrollment.Active)
		if active == nil || view.Registry.IsSuspended(enrollment) || !s.areClocksCorrect() {
			return nil
		}
		if enrollment.Chain != nil {
			active = &spendingKey{Signer: ledgertest.GetRecoveryKey(t.name)}
		}
		return s.authorizeRequest(view, t.name, active, key.publicKey, nil)
	}, nil)
}

// getVaultState returns state.VaultOpen for a vault that view lacks.
func getVaultState(view *ledger.View, owner log.Owner) state.VaultState {
	if vault, err := view.FindVault(owner); err == nil {
		return vault.Closing.State
	}
	return state.VaultOpen
}

// closeVault usually reopens the vault, which fails if the closing delay has ended.
func (s *simulation) closeVault() {
	if len(s.history.acknowledged.keys) == 0 {
		return
	}
	key := drawElement(s, s.history.acknowledged.keys)
	t := s.findTenant(key.owner.Tenant)
	requestChange := func(requiredState state.VaultState, next func()) {
		s.commitTenantRecord("change the state of "+key.owner.VaultID, func(view *ledger.View) record.Body {
			// A lost machine that has returned lacks the keys of the recovered ledger.
			if _, err := view.FindVaultByPublicKey(key.publicKey); err != nil ||
				getVaultState(view, key.owner) != requiredState {
				return nil
			}
			return ledgertest.NewClosingRequest(view, key.publicKey, t.certificateName, requiredState != state.VaultOpen,
				s.coalition.GetTime().Add(time.Minute))
		}, next)
	}
	// Without a chain, a later certificate can close only after another enrollment.
	if t.certificateName != t.name && getEnrollment(s.history.view, t).Chain == nil {
		return
	}
	t.startChange(func(done func()) {
		requestChange(state.VaultOpen, func() {
			if s.drawBool(0.3) {
				done()
				return
			}
			s.takeBackupBeforeChange(func() { requestChange(state.VaultClosing, done) })
		})
	})
}

// submitClosingOnce makes one attempt to close a vault.
func (s *simulation) submitClosingOnce() {
	if len(s.history.acknowledged.keys) == 0 {
		return
	}
	key := drawElement(s, s.history.acknowledged.keys)
	s.callLeader(func(error) {}, func(leader *process) {
		leader.referee.SubmitTenantRecord(ledgertest.NewClosingRequest(leader.getView(), key.publicKey,
			s.findTenant(key.owner.Tenant).certificateName, false, s.coalition.GetTime().Add(time.Minute)),
			func(uint64, error) {})
	})
}

// checkDelaysEnded requires that no closing or enrollment is pending, unless a wall clock is wrong.
func (s *simulation) checkDelaysEnded() error {
	view := s.history.view
	if closings := protocoltest.Require(view.ListPendingClosings()); len(closings) > 0 && s.areClocksCorrect() {
		return fmt.Errorf("%d vaults are closing", len(closings))
	}
	for _, t := range s.tenants {
		if getEnrollment(view, t).Pending != nil && s.areClocksCorrect() {
			return fmt.Errorf("an enrollment of %s is pending", t.name)
		}
	}
	return nil
}
