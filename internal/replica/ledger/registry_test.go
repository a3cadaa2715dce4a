package ledger_test

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestAdmissionNeedsAQuorumAndANewIdentity(t *testing.T) {
	f := newFixture(4, 4, 3)
	admit := &record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "joiner", "rack")}
	f.requireRejection(t, &record.Admit{Admission: protocol.Admission{JoinRequest: admit.Admission.JoinRequest,
		Approvals: admit.Admission.Approvals[:1]}}, state.ErrInvalid)
	before := f.GetView().Registry
	f.CommitBody(admit)
	requireEqual(t, "ID", f.GetView().Registry.FindOperatorByKey(admit.Admission.SigningKey).ID, 4)
	requireEqual(t, "operator in the older registry", before.FindOperatorByName("joiner"), nil)
	f.requireRejection(t, admit, state.ErrAlreadyApplied)
	for _, keyName := range []string{"joiner", "referee-1", "coordinator-1", "administrator-1", "tenant-1", "vrf"} {
		admission := protocol.Admission{JoinRequest: protocol.NewJoinRequest("copy", "rack", protocoltest.NewKey(keyName))}
		admission.Approvals = ledgertest.SignAsQuorum(f.Genesis, admission.ComputeDigest(f.Genesis.ClusterID))
		f.requireRejection(t, &record.Admit{Admission: admission}, state.ErrDuplicate)
	}
	f.CommitBody(f.SignAction(&record.Retire{Operator: "joiner", Immediate: true}))
	f.requireRejection(t, admit, state.ErrDuplicate)
}

func TestLoadRefusesAnInvalidOrForeignGenesis(t *testing.T) {
	f := newFixture(4, 4, 3)
	duplicated := *f.Genesis
	duplicated.Operators = append(duplicated.Operators[:4:4], duplicated.Operators[0])
	for expected, store := range map[string]kv.Store{`genesis operator "operator-1"`: kvtest.NewMemory(),
		"belongs to genesis": f.Store} {
		if _, err := ledger.Load(store, &duplicated); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestActionsApplyOnceAndOnlyWithAQuorum(t *testing.T) {
	f := newFixture(4, 4, 3)
	first := protocol.Party{Name: "acme", Key: protocoltest.NewKey("first").GetPublicKey()}
	second := protocol.Party{Name: "acme", Key: protocoltest.NewKey("second").GetPublicKey()}
	add, revoke := f.SignAction(&record.AddTenant{Party: first}), f.SignAction(&record.RevokeTenant{Name: "acme"})
	belowQuorum, substituted, extended := *add, *add, *add
	belowQuorum.Approvals, substituted.Action, extended.Expiry = add.Approvals[:1], &record.AddTenant{Party: second},
		add.Expiry+1
	for _, invalid := range []*record.SignedAction{&belowQuorum, &substituted, &extended} {
		f.requireRejection(t, invalid, state.ErrInvalid)
	}
	f.requireCommandRejection(t, &state.Command{Record: record.Record{Time: add.Expiry + 1, Body: add}}, state.ErrStale)

	index := f.CommitBody(add).Index
	requireEqual(t, "action index", protocoltest.Require(f.GetView().FindActionIndex(add)), index)
	f.requireRejection(t, f.SignAction(&record.AddTenant{Party: second}), state.ErrDuplicate)
	f.CommitBody(revoke)
	f.requireRejection(t, f.SignAction(&record.AddTenant{Party: first}), state.ErrDuplicate)
	f.requireRejection(t, f.SignAction(&record.RevokeTenant{Name: "acme"}), state.ErrAlreadyApplied)
	f.requireRejection(t, f.SignAction(&record.RevokeTenant{Name: "unknown"}), state.ErrUnknownTarget)
	f.CommitBody(f.SignAction(&record.AddTenant{Party: second}))
	f.requireRejection(t, revoke, state.ErrAlreadyApplied)

	moved := record.SetAddress{Node: "referee-2", Address: "host:1", APIAddress: "host:2"}
	f.CommitBody(f.SignAction(&record.SetAddress{Node: "referee-2", Address: "old:1", APIAddress: "old:2"}))
	f.CommitBody(f.SignAction(&moved))
	f.requireRejection(t, f.SignAction(&record.SetAddress{Node: "referee-2", Address: "host:1"}), state.ErrInvalid)
	f.requireRejection(t, f.SignAction(&record.SetAddress{Node: "operator-1", Address: "host:1"}), state.ErrUnknownTarget)
	for _, registry := range []*state.Registry{f.GetView().Registry,
		protocoltest.Require(ledger.Load(f.Store, f.Genesis)).GetView().Registry} {
		requireEqual(t, "revocation of the first key", registry.FindTenantByKey(first.Key).IsRevoked, true)
		requireEqual(t, "second key", *registry.FindTenantByKey(second.Key), state.Tenant{Party: second})
		requireEqual(t, "tenant key count", len(registry.ListTenants()), 4)
		requireEqual(t, "addresses", [1]record.SetAddress(registry.Addresses), [1]record.SetAddress{moved})
	}
}

func TestAnEpochRetiresOnlyWhenNothingNamesIt(t *testing.T) {
	f := newFixture(4, 4, 3)
	retire := &record.RetireEpoch{EpochID: record.EpochID{Operator: 0, Epoch: 1}}
	f.requireRejection(t, retire, state.ErrEpochInUse) // Current.
	session := f.commitOpen("vault")
	context := protocoltest.Require(f.GetView().GetDescriptor(session)).ComputeContext()
	f.requireRejection(t, f.newRegistration(0, 1), state.ErrAlreadyApplied)
	f.requireRejection(t, &record.RegisterEpoch{Operator: 0, Keys: f.newRegistration(1, 3).Keys}, state.ErrInvalid)
	f.requireRejection(t, &record.RegisterEpoch{Operator: 9}, state.ErrUnknownTarget)
	// With the same secret and epoch number, another operator derives the same keys with valid proofs.
	f.CommitBody(f.newRegistration(0, 3))
	copied := protocol.NewKeyring(f.Genesis.ClusterID, f.Operators[1].SigningKey, 3, f.Operators[0].Secret)
	f.requireRejection(t, &record.RegisterEpoch{Operator: 1, Keys: copied.GetEpochKeys()}, state.ErrDuplicate)
	f.requireRejection(t, f.newRegistration(0, 2), state.ErrStale)

	f.requireRejection(t, retire, state.ErrEpochInUse) // Open session.
	f.CommitBody(f.newUnsignedIssue(session))
	reshare := f.commitOpen("vault")
	f.requireRejection(t, retire, state.ErrEpochInUse) // Current generation.
	requireEqual(t, "keys of the epoch",
		f.GetView().Registry.Operators[retire.Operator].FindEpoch(retire.Epoch).GetKeyCount(), 1)
	f.CommitBody(f.newUnsignedIssue(reshare))
	requireEqual(t, "keys of the epoch",
		f.GetView().Registry.Operators[retire.Operator].FindEpoch(retire.Epoch).GetKeyCount(), 0)
	f.CommitBody(retire)
	f.requireRejection(t, retire, state.ErrUnknownTarget)
	requireEqual(t, "context after retirement", protocoltest.Require(f.GetView().GetDescriptor(session)).ComputeContext(),
		context)
}

func TestAVerdictNeedsEvidenceAndEjectsOnce(t *testing.T) {
	f := newFixture(5, 4, 3)
	session := f.OpenSession("vault", group.Ed25519)
	f.requireRejection(t, &record.Convict{Evidence: *session.NewDealingEvidence(session.Dealings[0])}, state.ErrInvalid)
	outsiders := ledgertest.NewCluster(9, 4, 3)
	previous := outsiders.NewSession(group.Ed25519)
	reshare := outsiders.NewReshare(previous, previous.IssueUnanimous(), 5)
	f.requireRejection(t, ledgertest.NewEquivocation(outsiders.NewReshare(reshare, reshare.IssueUnanimous(), 0), 1),
		state.ErrUnknownTarget)

	culprit := session.GetDealer(1).Operator
	first := f.CommitBody(ledgertest.NewEquivocation(session, 1)).Verdict
	requireEqual(t, "verdict", *first, state.Verdict{LedgerIndex: f.GetView().Size - 1,
		Time:     record.NewTimestamp(ledgertest.Now),
		Operator: culprit, Offense: protocol.OffenseEquivocation, SessionID: session.SessionID})
	f.requireRejection(t, ledgertest.NewEquivocation(session, 1), state.ErrAlreadyApplied)
	f.requireRejection(t, f.newRegistration(culprit, 2), state.ErrOperatorRemoved)
	requireEqual(t, "ejected members of the next committee",
		f.GetView().Registry.CollectEjected(f.commitOpen("next").Members), 0)

	second := f.CommitBody(ledgertest.NewEquivocation(session, 2)).Verdict
	f.requireCommandRejection(t, f.NewOpenCommand("last", group.Ed25519), state.ErrNoCommittee)
	registry := protocoltest.Require(ledger.Load(f.Store, f.Genesis)).GetView().Registry
	requireEqual(t, "first page", *registry.ListVerdicts(0, 1)[0], *first)
	requireEqual(t, "second page", *registry.ListVerdicts(first.LedgerIndex, 5)[0], *second)
	requireEqual(t, "size of the third page", len(registry.ListVerdicts(second.LedgerIndex, 5)), 0)
}
