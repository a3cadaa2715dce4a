package administration

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newTestProposal() *Proposal {
	genesis := &protocol.Genesis{ClusterID: protocol.ClusterID{1}, AdministratorQuorum: 2}
	for _, name := range []string{"alice", "bob", "carol"} {
		genesis.Administrators = append(genesis.Administrators,
			protocol.Party{Name: name, Key: protocoltest.NewKey(name).GetPublicKey()})
	}
	return NewProposal(genesis, []*Change{
		NewAdmission(protocol.NewJoinRequest("joining", "east", protocoltest.NewKey("joining"))),
		NewAction(&record.SignedAction{Action: &record.Retire{Operator: "leaving\x1b[2K"}}),
	})
}

func TestSignaturesAccumulateInAnyOrder(t *testing.T) {
	proposal := newTestProposal()
	for index, name := range []string{"carol", "carol", "alice"} {
		if err := proposal.Approve(protocoltest.NewKey(name)); err != nil {
			t.Fatal(err)
		}
		proposal = protocoltest.Require(ParseProposal(proposal.authority.Genesis, protocoltest.Require(proposal.Encode())))
		if actual, expected := proposal.CountMissingSignatures(), 1-index/2; actual != expected {
			t.Fatalf("%d signatures are missing after approval %d, expected %d", actual, index+1, expected)
		}
	}
	if err := proposal.Changes[0].body.(*record.Admit).Admission.Verify(proposal.authority.Genesis); err != nil ||
		!slices.Equal(proposal.ListSigners(), []string{"alice", "carol"}) {
		t.Fatalf("signers are %v, error %v", proposal.ListSigners(), err)
	}
	if proposal.Approve(protocoltest.NewKey("unknown-key")) == nil {
		t.Error("a key that the genesis does not list can approve")
	}
	if description := proposal.Changes[1].Describe(); !strings.Contains(description, `leaving\x1b[2K`) {
		t.Errorf("description %q does not escape the control character", description)
	}
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*Proposal){
		"format_version is 2": func(p *Proposal) { p.FormatVersion++ },
		"is for cluster":      func(p *Proposal) { p.ClusterID[0]++ },
		"null element":        func(p *Proposal) { p.Changes[0] = nil },
		"signature of bob":    func(p *Proposal) { p.Changes[1].body.(*record.SignedAction).Expiry++ },
		"join request": func(p *Proposal) {
			p.Changes[0].body.(*record.Admit).Admission.FailureDomain = "west"
		},
		"not an administrator's change": func(p *Proposal) { p.Changes[0].body = new(record.RetireEpoch) },
	} {
		proposal := newTestProposal()
		if err := proposal.Approve(protocoltest.NewKey("bob")); err != nil {
			t.Fatal(err)
		}
		modify(proposal)
		if _, err := ParseProposal(proposal.authority.Genesis, protocoltest.Require(proposal.Encode())); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzParseProposal(f *testing.F) {
	seed := newTestProposal()
	f.Add(protocoltest.Require(seed.Encode()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if proposal, err := ParseProposal(seed.authority.Genesis, content); err == nil &&
			proposal.CountMissingSignatures() != 2 {
			t.Fatalf("an unsigned proposal has signers %v", proposal.ListSigners())
		}
	})
}

func TestApprovalsOfTwoCopiesAreJoined(t *testing.T) {
	first, second, other := newTestProposal(), newTestProposal(), newTestProposal()
	other.Changes = other.Changes[:1]
	if err := errors.Join(first.Approve(protocoltest.NewKey("carol")), second.Approve(protocoltest.NewKey("alice")),
		first.AddApprovals(second), first.AddApprovals(second)); err != nil {
		t.Fatal(err)
	}
	parsed := protocoltest.Require(ParseProposal(first.authority.Genesis, protocoltest.Require(first.Encode())))
	if signers := parsed.ListSigners(); !slices.Equal(signers, []string{"alice", "carol"}) {
		t.Errorf("the signers are %v, expected alice and carol", signers)
	}
	if first.AddApprovals(other) == nil {
		t.Error("the approvals of another proposal were accepted")
	}
}
