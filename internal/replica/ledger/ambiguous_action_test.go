package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newFixtureAtVersion(version protocol.Version) fixture {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	return fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
}

func newTenantParty(name, keyName string) protocol.Party {
	return protocol.Party{Name: name, Key: protocoltest.NewKey(keyName).GetPublicKey()}
}

func TestRevocationByNameSparesAReplacementKey(t *testing.T) {
	f := newFixtureAtVersion(3)
	f.CommitBody(f.SignAction(&record.AddTenant{Party: newTenantParty("acme", "first")}))
	pending := f.SignAction(&record.RevokeTenant{Name: "acme"})
	f.CommitBody(f.SignAction(&record.RevokeTenant{Name: "acme"}))
	f.CommitBody(f.SignAction(&record.AddTenant{Party: newTenantParty("acme", "second")}))
	f.requireRejection(t, pending, state.ErrStale)
}

func TestNewSpellingOfATenantIsRefused(t *testing.T) {
	f := newFixtureAtVersion(3)
	f.CommitBody(f.SignAction(&record.AddTenant{Party: newTenantParty("custody", "first")}))
	similar := f.SignAction(&record.AddTenant{Party: newTenantParty("Custody", "second")})
	f.requireRejection(t, similar, state.ErrDuplicate)
	f.CommitBody(f.SignAction(&record.RevokeTenant{Name: "custody"}))
	f.requireRejection(t, similar, state.ErrDuplicate)
}

func TestNewSpellingOfANodeOrFailureDomainIsRefused(t *testing.T) {
	f := newFixtureAtVersion(3)
	domain := f.Genesis.Operators[0].FailureDomain
	newAdmit := func(name, domain string) *record.Admit {
		request := protocol.NewJoinRequest(name, domain, protocoltest.NewKey("new operator"))
		admission := protocol.Admission{JoinRequest: request}
		admission.Approvals = ledgertest.SignAsQuorum(f.Genesis, admission.ComputeDigest(f.Genesis.ClusterID))
		return f.proveTicket(&record.Admit{Admission: admission})
	}
	for _, name := range []string{"Operator_01", "Referee1", "referee-1"} {
		f.requireRejection(t, newAdmit(name, domain), state.ErrDuplicate)
	}
	f.requireRejection(t, newAdmit("acme", domain+"."), state.ErrDuplicate)
	f.CommitBody(newAdmit("acme", domain))
}

func TestRevocationByKeyRevokesOnlyThatKey(t *testing.T) {
	f := newFixtureAtVersion(3)
	first, second := newTenantParty("acme", "first"), newTenantParty("acme", "second")
	signRevocation := func(party protocol.Party) *record.SignedAction {
		return f.SignAction(&record.RevokeTenantKey{Party: party})
	}
	f.CommitBody(f.SignAction(&record.AddTenant{Party: first}))
	f.requireRejection(t, signRevocation(second), state.ErrUnknownTarget)
	f.requireRejection(t, signRevocation(newTenantParty("other", "first")), state.ErrUnknownTarget)
	f.CommitBody(signRevocation(first))
	f.CommitBody(f.SignAction(&record.AddTenant{Party: second}))
	f.requireRejection(t, signRevocation(first), state.ErrAlreadyApplied)
	f.CommitBody(signRevocation(second))
	requireEqual(t, "revocation", f.GetView().Registry.FindTenantByKey(second.Key).IsRevoked, true)
}

func TestVersion2KeepsItsTenantRules(t *testing.T) {
	f := newFixtureAtVersion(2)
	for _, keyName := range []string{"first", "second"} {
		party := newTenantParty("acme", keyName)
		f.CommitBody(f.SignAction(&record.AddTenant{Party: party}))
		f.requireRejection(t, f.SignAction(&record.RevokeTenantKey{Party: party}), state.ErrInvalid)
		f.CommitBody(f.SignAction(&record.RevokeTenant{Name: "acme"}))
	}
	f.CommitBody(f.SignAction(&record.AddTenant{Party: newTenantParty("Acme", "third")}))
}
