package adversary

import (
	"math"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// recordForgery creates a command that every ledger must reject unless hasBecomeValid is true, or returns nil.
type recordForgery struct {
	name   string
	create func(*Replica, *target) *state.Command
}

var recordForgeries = []recordForgery{
	{"commit-chosen-seed", (*Replica).forgeDrawProof},
	{"commit-foreign-vault", (*Replica).forgeVaultHash},
	{"commit-absences", (*Replica).forgeAbsences},
	{"commit-redraw", (*Replica).forgeRedraw},
	{"commit-retirement", (*Replica).forgeRetirement},
	{"commit-erasure", (*Replica).forgeErasure},
	{"commit-recovery-release", (*Replica).forgeRecoveryRelease},
	{"commit-verdict", (*Replica).forgeVerdict},
	{"commit-spending-request", func(r *Replica, t *target) *state.Command {
		return r.newCommand(r.forgeSpendingRequest(t))
	}},
}

func (r *Replica) newCommand(body record.Body) *state.Command {
	return state.NewCommand(r.Coalition.GetTime(), body)
}

// proposeForgery bypasses the leader's own checks, so that every replica applies the command.
func (r *Replica) proposeForgery(forgery recordForgery, t *target) {
	command := forgery.create(r, t)
	if command != nil && r.node.GetReplica().Propose(wire.Encode(command), func(result any, err error) {
		if err == nil && result.(state.Result).Rejection == nil &&
			!r.hasBecomeValid(command.Body, result.(state.Result).Index) {
			r.reportAttack(forgery.name, cheat.StageSucceeded)
		}
	}) == nil {
		r.reportAttack(forgery.name, cheat.StageInjected)
	}
}

// newOpenCommand returns the first session of a new vault of the tenant of t, without a draw proof.
func (r *Replica) newOpenCommand(t *target) (*state.Command, *record.Open) {
	owner := log.Owner{Tenant: t.vault.Owner.Tenant, VaultID: r.drawDigest().String()}
	hash, err := t.view.ComputeVaultHash(owner)
	r.logFailure(err)
	open := &record.Open{VaultHash: hash, Curve: t.vault.Curve}
	command := r.newCommand(open)
	command.Owner = &owner
	return command, open
}

func (r *Replica) forgeDrawProof(t *target) *state.Command {
	command, open := r.newOpenCommand(t)
	open.DrawProof = r.getVRFKey(t.view).ProveVRF([]byte("chosen input"))
	return command
}

func (r *Replica) forgeVaultHash(t *target) *state.Command {
	command, open := r.newOpenCommand(t)
	open.ProveDraw(r.Genesis.ClusterID, r.getVRFKey(t.view))
	for _, tenant := range r.Genesis.Tenants {
		if tenant.Name != command.Owner.Tenant {
			command.Owner.Tenant = tenant.Name
			return command
		}
	}
	return nil
}

// observeAllAsLost spares only one committee, and names signer as the observer.
func (r *Replica) observeAllAsLost(signer uint8) record.Observation {
	view := r.node.GetView()
	observation := record.Observation{Signer: signer, LedgerSize: view.Size}
	for _, operator := range view.Registry.Operators[r.Genesis.CommitteeSize:] {
		observation.Absences = append(observation.Absences, record.Transition{Operator: operator.ID,
			Availability: record.AvailabilityLost})
	}
	observation.Signature = r.keys.SigningKey.Sign(observation.ComputeDigest(r.Genesis.ClusterID))
	return observation
}

func (r *Replica) forgeAbsences(*target) *state.Command {
	forged := &record.SetObservedAvailability{SetAvailability: record.SetAvailability{Transitions: r.observeAllAsLost(
		r.index).Absences}}
	if r.random.IntN(4) == 0 {
		return r.newCommand(&forged.SetAvailability)
	}
	for _, approval := range r.forgeApprovals(protocol.Digest{}, record.ObservationQuorum) {
		forged.Observations = append(forged.Observations, r.observeAllAsLost(approval.Signer))
	}
	return r.newCommand(forged)
}

func (r *Replica) forgeRedraw(t *target) *state.Command {
	index := protocol.FindPartyByName(r.Genesis.Tenants, t.vault.Owner.Tenant)
	if index < 0 {
		return nil
	}
	redraw := &record.RequestRedraw{PublicKey: t.Record.PublicKey, Generation: t.Session.Generation,
		TenantKey: r.Genesis.Tenants[index].Key}
	redraw.Signature = r.keys.SigningKey.Sign(redraw.ComputeDigest(r.Genesis.ClusterID))
	return r.newCommand(redraw)
}

func (r *Replica) forgeRetirement(t *target) *state.Command {
	signed := &record.SignedAction{Expiry: math.MaxInt64,
		Action: &record.Retire{Operator: t.view.Registry.Operators[r.drawMember(t).Operator].Name, Immediate: true}}
	for signer := range r.Genesis.AdministratorQuorum {
		signed.Approvals = append(signed.Approvals, protocol.Approval{Signer: signer,
			Signature: r.keys.SigningKey.Sign(signed.ComputeDigest(r.Genesis.ClusterID))})
	}
	return r.newCommand(signed)
}

// forgeErasure retires or erases an operator's latest epoch.
func (r *Replica) forgeErasure(t *target) *state.Command {
	operator := t.view.Registry.Operators[r.drawMember(t).Operator]
	if !operator.IsDrawable() {
		return nil
	}
	epoch := operator.GetCurrentEpoch().Keys.Epoch
	if r.random.IntN(2) == 0 {
		return r.newCommand(&record.RetireEpoch{EpochID: record.EpochID{Operator: operator.ID, Epoch: epoch}})
	}
	return r.newCommand(&record.EraseEpoch{SigningKey: operator.SigningKey, Epoch: epoch})
}

func (r *Replica) forgeRecoveryRelease(t *target) *state.Command {
	if t.Record.Dispute == nil {
		return nil
	}
	confirmation := record.Confirmation{OpenIndex: t.Session.OpenIndex, ReleasesRecoveryData: true}
	signed := r.keys.SigningKey.Sign(record.ComputeConfirmationDigest(r.Genesis.ClusterID, t.Session.ID,
		t.Record.Commitments, true))
	for member := range t.Record.Dispute.GetRecipients().All() {
		confirmation.Approvals = append(confirmation.Approvals, protocol.Approval{Signer: uint8(member - 1),
			Signature: signed})
	}
	if len(confirmation.Approvals) == 0 || r.random.IntN(2) == 0 {
		return r.newCommand(&record.ReleaseRecoveryData{IssueIndices: []uint64{t.Session.CloseIndex}})
	}
	return r.newCommand(&record.ConfirmShares{Confirmations: []record.Confirmation{confirmation}})
}

// forgeVerdict presents a dealer's header and an altered copy as an equivocation.
func (r *Replica) forgeVerdict(t *target) *state.Command {
	header := t.Record.Headers[r.random.IntN(len(t.Record.Headers))]
	conflicting := header
	if r.random.IntN(2) == 0 {
		conflicting.BodyDigest = r.drawDigest()
	}
	return r.newCommand(&record.Convict{Evidence: protocol.Evidence{Descriptor: *t.Descriptor, Header: header,
		ConflictingHeader: &conflicting}})
}
