package state

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VaultState says whether a tenant has closed a vault.
type VaultState uint8

// The vault states.
const (
	VaultOpen VaultState = iota
	// VaultClosing vaults are still repaired and sign, and their tenant can reopen them.
	VaultClosing
	// VaultClosed is permanent. The key has no current generation, so it references no operator or epoch.
	VaultClosed
)

func (s VaultState) String() string { return wire.FormatEnum(s, "open", "closing", "closed") }

// Closing is the state that the latest record.RequestClosing of a vault has reached. It is zero without one.
type Closing struct {
	Request record.RequestClosing
	State   VaultState
	// NextStep is the number of the record.ClosingStep that VaultClosing waits for.
	NextStep uint32
	// ChangeIndex and ChangeTime are those of the record of the latest request or step.
	ChangeIndex uint64
	ChangeTime  record.Timestamp
}

// Transcode implements wire.Value.
func (r *Closing) Transcode(c *wire.Codec) {
	r.Request.Transcode(c)
	wire.Uint(c, &r.State)
	wire.Uint(c, &r.NextStep)
	wire.Uint(c, &r.ChangeIndex)
	wire.Uint(c, &r.ChangeTime)
}

// IsNextStep reports whether the closing waits for step.
func (r *Closing) IsNextStep(step *record.ClosingStep) bool {
	return r.State == VaultClosing && r.Request.Sequence == step.Sequence && r.NextStep == step.Number
}

// EstimateDelay returns when the delay of a closing vault started and will end. The time for which the referee was down
// postpones both. delay is a replica's closing_delay, or 0 for the default.
func (r *Closing) EstimateDelay(delay time.Duration) (start, end time.Time) {
	delay = cmp.Or(delay, record.DefaultClosingDelay)
	start = r.ChangeTime.ToTime().Add(-delay / record.LastClosingStep * time.Duration(max(r.NextStep, 1)-1))
	return start, start.Add(delay)
}

// ListPendingClosings returns the closings in VaultClosing. It may reflect entries beyond the view.
func (v *View) ListPendingClosings() ([]*Closing, error) {
	return v.ListClosings(VaultClosing, protocol.Digest{}, math.MaxInt)
}

// ListClosings returns at most limit closings in state, in the order of their vault hashes from start on. It may
// reflect entries beyond the view.
func (v *View) ListClosings(state VaultState, start protocol.Digest, limit int) (closings []*Closing, err error) {
	source := table.Closings
	if state == VaultClosing && v.hasClosingIndex {
		source = table.PendingClosings
	}
	err = table.ScanRows(v.Rows, source.NewKey(start[:]), (source + 1).NewKey(nil),
		func(row *Closing) bool {
			if row.State == state {
				closings = append(closings, row)
			}
			return len(closings) < limit
		})
	return closings, err
}

// sequencesPerRestartTerm exceeds the number of one vault's requests in a second, which is the unit of a restart term.
const sequencesPerRestartTerm = 1 << 20

// GetClosingSequence returns the sequence before that of the vault's next record.RequestClosing. A recovery
// raises it above that of every lost request, so that a replica cannot replay a closing which the tenant has reopened.
func (v *View) GetClosingSequence(vault *Vault) uint64 {
	return max(vault.Closing.Request.Sequence, v.GetLatestRecovery().RestartTerm*sequencesPerRestartTerm)
}

// IsCanceledBy reports whether request reopens the vault during this closing. It follows the closing's request, or was
// signed for the open vault and has lost its sequence to that request. Both have one lifetime, so their expiries show
// which was signed later.
func (r *Closing) IsCanceledBy(request *record.RequestClosing, rules *Rules) bool {
	winsTie := request.Sequence == r.Request.Sequence && (!rules.OrdersTiesByExpiry || request.Expiry >= r.Request.Expiry)
	return r.State == VaultClosing && request.IsReopening && (winsTie || request.Sequence == r.Request.Sequence+1)
}

// IsClosingCanceled reports whether the certificate that requested a running closing is revoked. The next step of that
// closing reopens the vault.
func (r *Registry) IsClosingCanceled(closing *Closing) bool {
	tenant := r.FindTenantByKey(closing.Request.TenantKey)
	return closing.State == VaultClosing && tenant != nil && tenant.IsRevoked
}

// GetVaultState returns the state that the vault's tenant sees, in which a canceled closing has ended already.
func (v *View) GetVaultState(vault *Vault) VaultState {
	if v.Registry.IsClosingCanceled(&vault.Closing) {
		return VaultOpen
	}
	return vault.Closing.State
}

// CheckNotClosed returns a rejection for a closed vault.
func (v *Vault) CheckNotClosed() error {
	if v.Closing.State == VaultClosed {
		return newRejection(ErrInvalid, "the vault was closed at ledger index %d; its key neither signs nor is reshared, "+
			"and it never gets another", v.Closing.ChangeIndex)
	}
	return nil
}

func (v *View) loadVaultToClose(publicKey []byte) (*Vault, error) {
	if !v.Rules.ClosesVaults {
		return nil, newRejection(ErrInvalid, "closing a vault needs protocol version 3")
	}
	vault, err := v.FindVaultByPublicKey(publicKey)
	if errors.Is(err, table.ErrNotFound) {
		return nil, newRejection(ErrUnknownTarget, "no vault has public key %x", publicKey)
	}
	return vault, err
}

func (t *transaction) putClosing(vault *Vault, closing Closing) {
	closing.ChangeIndex, t.result.Closing = t.index, &closing
	t.writeRow(table.Closings.NewKey(vault.Hash[:]), &closing)
	if t.view.hasClosingIndex {
		t.indexClosing(closingRow{vault.Hash, &closing})
		if closing.State == VaultClosed && !vault.IsPinned() {
			t.view.closedUnpinnedCount++
		}
	}
}

// checkClosingSigners requires the recovery key of a tenant with a chain. For another tenant, it refuses an identity
// key that administrators could have added without it.
func checkClosingSigners(view *View, r *record.RequestClosing, identity *Tenant) error {
	hasChain, err := checkApproval(view, identity.Name, protocol.PurposeExport, r.Approval,
		r.ComputeDigest(view.Genesis.ClusterID), "pass that recovery key in --recovery-key")
	if hasChain || err != nil {
		return err
	}
	enrollment, err := view.GetEnrollment(identity.Name)
	if err != nil || enrollment.Active != nil && slices.Contains(enrollment.Active.Identities, *identity) ||
		protocol.ContainsParty(view.Genesis.Tenants, identity.Key) || len(view.Registry.listIdentities(identity.Name)) == 1 {
		return err
	}
	return newRejection(ErrInvalid, "tenant %s has had another certificate, so this one closes vaults only once a "+
		"spending key is enrolled after it; run `keyforge spending-key enroll`", identity.Name)
}

func prepareRequestClosing(view *View, r *record.RequestClosing, command *Command) (mutation, error) {
	vault, err := view.loadVaultToClose(r.PublicKey)
	if err != nil {
		return nil, err
	}
	requiredState, nextState := VaultOpen, VaultClosing
	if r.IsReopening {
		requiredState, nextState = nextState, requiredState
	}
	expectedSequence := view.GetClosingSequence(vault) + 1
	switch identity, latest := view.Registry.FindTenantByKey(r.TenantKey), &vault.Closing; {
	case identity == nil || identity.IsRevoked || !view.isTenantOf(vault, identity.Name, command):
		err = newRejection(ErrInvalid, "key %s is not a current key of the vault's tenant", r.TenantKey)
	case !signature.Verify(r.TenantKey, r.ComputeDigest(view.Genesis.ClusterID), r.Signature):
		err = newRejection(ErrInvalid, "the closing signature of tenant %s is invalid", identity.Name)
	case r.Sequence != expectedSequence && (!view.Rules.ReopeningWinsTie || !latest.IsCanceledBy(r, view.Rules)):
		err = newRejection(ErrStale, "sequence is %d, expected %d: another request or a disaster recovery has "+
			"intervened, so repeat the request if it is still intended", r.Sequence, expectedSequence)
	// From version 5, reopening an open vault uses up the sequence, which a closing request in transit may have.
	case latest.State != requiredState && (latest.State != VaultOpen || !view.Rules.ReopensOpenVaults):
		err = cmp.Or(vault.CheckNotClosed(), newRejection(ErrStale, "the vault is %s already", latest.State))
	case !r.IsReopening:
		err = cmp.Or(view.checkSpendingAllowed(identity.Name), checkClosingSigners(view, r, identity))
	case r.Approval != nil:
		err = newRejection(ErrInvalid, "a request to reopen a vault has a signature by key %x, expected none",
			r.Approval.Key)
	}
	closing := Closing{Request: *r, State: nextState, ChangeTime: command.Time}
	return func(t *transaction) { t.putClosing(vault, closing) }, err
}

// skipLostSteps returns the state of vault before the last step of closing id, unless the ledger has ended it.
// Replicas sign a step only once their ledger holds the previous one, so this changes the result only of a restored
// ledger. The record of the recovery changes the scope of those signatures, and a lost closing is void after it.
func (v *View) skipLostSteps(vault *Vault, id record.ClosingID) Closing {
	closing := vault.Closing
	if closing.State != VaultClosed && id.Sequence > v.GetClosingSequence(vault) {
		closing = Closing{Request: record.RequestClosing{ClosingID: id}, State: VaultClosing}
	}
	closing.NextStep = record.LastClosingStep
	return closing
}

func prepareAdvanceClosing(view *View, a *record.AdvanceClosing, command *Command) (mutation, error) {
	vault, err := view.loadVaultToClose(a.PublicKey)
	if err != nil {
		return nil, err
	}
	closing := vault.Closing
	if view.Rules.ReinstatesClosings && a.ClosesVault() {
		closing = view.skipLostSteps(vault, a.ClosingID)
	}
	if !closing.IsNextStep(&a.ClosingStep) || a.IsRevoked != view.Registry.IsClosingCanceled(&closing) {
		return nil, newRejection(ErrStale, "step %d of closing %d does not follow the vault's state", a.Number, a.Sequence)
	}
	digest := a.ComputeDigest(view.GetStatementScope())
	if err := view.GetAuthority().VerifyReplicaApprovals(record.ClockQuorum, digest, a.Approvals); err != nil {
		return nil, newRejection(ErrInvalid, "step %d of closing %d: %v", a.Number, a.Sequence, err)
	}
	closing.ChangeTime = command.Time
	closing.NextStep++
	if a.ClosesVault() {
		return prepareKeyRelease(view, vault, closing)
	} else if a.ReopensVault() {
		closing.State = VaultOpen
	}
	return func(t *transaction) { t.putClosing(vault, closing) }, nil
}

// prepareKeyRelease supersedes the last generation without a successor. Repair, retirements, rotations and erasures
// consider only current generations, so none of them waits for the key afterwards.
func prepareKeyRelease(view *View, vault *Vault, closing Closing) (mutation, error) {
	if vault.HasOpenSession {
		return nil, newRejection(ErrSessionOpen, "a reshare of the vault is open")
	}
	generation, last := vault.GetCurrentGeneration(), new(ClosedSession)
	return func(t *transaction) {
		closing.State, view.HolderChangeIndex = VaultClosed, t.index
		t.putClosing(vault, closing)
		t.supersedeGeneration(last)
		t.writer.Delete(table.Unconfirmed.NewIndexKey(generation.OpenIndex))
		view.Registry.addReferences(last.Members, -1, 0)
		t.result.ReleasedIssueIndex = generation.IssueIndex
	}, view.Rows.ReadRow(table.ClosedSessions.NewIndexKey(generation.IssueIndex), last)
}
