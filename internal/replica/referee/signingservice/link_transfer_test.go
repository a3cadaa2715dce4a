package signingservice_test

import (
	"crypto"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const laterOperator = "later"

func startAttestedCluster(t *testing.T) *fixture {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	if !f.startAttestation()() {
		t.Fatal("the link is not attested")
	}
	return f
}

func (f *fixture) hasEpochSecret(name string) bool { return len(f.KeyFiles[name].Epochs) > 0 }

func (f *fixture) waitForEpochSecret(name string) {
	f.Helper()
	f.WaitUntil("the operator has an epoch secret", 5*time.Second, func() bool { return f.hasEpochSecret(name) })
}

// omitRetainedRecords deletes the records for which isOmitted returns true from the pages of all replicas.
func (f *fixture) omitRetainedRecords(isOmitted func(to signature.PublicKey, body record.Body) bool) {
	f.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage {
			entries := slices.DeleteFunc(slices.Clone(page.Entries), func(entry record.CertifiedEntry) bool {
				var decoded record.Record
				f.RequireSuccess(wire.Decode(entry.Entry, &decoded))
				return isOmitted(m.To, decoded.Body)
			})
			m.Content, m.IsDropped = &message.RetainedRecords{StartIndex: page.StartIndex, Entries: entries}, len(entries) == 0
		}
	}
}

// The second pool obtains the link only from the first one, which has never received its record either. It copies no
// record at all.
func TestReshareToLaterOperatorsKeepsAnAttestedLink(t *testing.T) {
	f := startAttestedCluster(t)
	f.RequireEqual("the number of first holders that accept link 0", f.countSignersOfLinkZero(), 0)
	var previousNames []string
	var laterOperators []signature.PublicKey
	for _, operator := range f.Genesis.Operators {
		previousNames = append(previousNames, operator.Name)
	}
	for poolIndex := range 2 {
		var names []string
		for index := range f.Genesis.CommitteeSize {
			name := fmt.Sprintf("later-%d-%d", poolIndex, index)
			names = append(names, name)
			laterOperators = append(laterOperators, protocoltest.NewKey(name).GetPublicKey())
			f.omitRetainedRecords(func(to signature.PublicKey, body record.Body) bool {
				_, isLink := body.(*record.ExtendChain)
				laterIndex := slices.Index(laterOperators, to)
				return isLink && laterIndex >= 0 || laterIndex >= int(f.Genesis.CommitteeSize)
			})
			f.AdmitOperator(name)
		}
		f.Loop.Advance(5 * time.Second)
		for _, name := range previousNames {
			f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: name}))
			f.Loop.Advance(10 * time.Second)
		}
		previousNames = names
		for _, member := range f.GetKey(f.Leader, "vault").Descriptor.Members {
			if name := f.Leader.GetView().GetRegistry().Operators[member.Operator].Name; !slices.Contains(names, name) {
				t.Fatalf("operator %s holds the key, expected only %v", name, names)
			}
		}
	}
	f.RequireEqual("the number of later holders that accept link 0", f.countSignersOfLinkZero(), 0)
	grant := f.newGrant(protocol.PurposeSign, protocoltest.NewKey("next").GetSigner(), f.getOpening())
	grant.Approvals = f.approveAuthorization(grant.Authorization, 0, firstApprover, secondApprover, policyService)
	if !f.submitOutsideLedger(f.GetKey(f.Leader, "vault"), grant) {
		t.Fatal("the later holders refuse the current spending key and its approvers")
	}
}

func TestLaterOperatorsLearnOfARemovedApproverFromThePool(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.statePolicy(firstApprover, secondApprover)
	f.statePolicy(firstApprover)
	epoch := f.statePolicy(firstApprover, secondApprover)
	f.omitRetainedRecords(func(_ signature.PublicKey, body record.Body) bool {
		_, isLink := body.(*record.ExtendChain)
		return isLink
	})
	for index := range f.Genesis.CommitteeSize {
		f.AdmitOperator(fmt.Sprint("later-", index))
	}
	f.Loop.Advance(5 * time.Second)
	for _, operator := range f.Genesis.Operators {
		f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: operator.Name}))
		f.Loop.Advance(10 * time.Second)
	}
	key := f.GetKey(f.Leader, "vault")
	for _, member := range key.Descriptor.Members {
		if int(member.Operator) < len(f.Genesis.Operators) {
			t.Fatalf("operator %d of the genesis holds the key", member.Operator)
		}
	}
	isSigned := func(approver crypto.Signer, policyEpoch uint32) bool {
		grant := f.newGrant(protocol.PurposeSign, credential, f.getOpening())
		grant.Approvals = &protocol.SpendingApprovals{Expiry: grant.Authorization.Expiry, PolicyEpoch: policyEpoch}
		grant.Approvals.Signatures = []protocol.SpendingSignature{*ledgertest.SignDigest(approver,
			grant.Approvals.ComputeDigest(f.Genesis.ClusterID, grant.Opening.Chain.Root.RecoveryKey, &grant.Authorization))}
		return f.submitOutsideLedger(key, grant)
	}
	if isSigned(secondApprover, 0) {
		t.Error("the later holders count an approval that may precede its approver's removal")
	}
	if !isSigned(secondApprover, epoch) || !isSigned(firstApprover, 0) {
		t.Error("the later holders refuse a valid approval")
	}
}

func TestLaterOperatorCreatesNoEpochFromModifiedPages(t *testing.T) {
	signPage := func(f *fixture, relayed *message.RelayedLinkPage) {
		digest := relayed.Page.ComputeDigest(f.Genesis.ClusterID)
		relayed.Page.Signature = protocoltest.NewKey(relayed.Author.Name).Sign(digest)
	}
	for name, modifyPage := range map[string]func(*fixture, *message.RelayedLinkPage){
		"omitted link": func(_ *fixture, relayed *message.RelayedLinkPage) { relayed.Page.Links = nil },
		"unadmitted author": func(f *fixture, relayed *message.RelayedLinkPage) {
			relayed.Author = ledgertest.NewAdmission(f.Genesis, relayed.Author.Name+"-copy", "domain")
			relayed.Author.Approvals = nil
			signPage(f, relayed)
		},
		"one author": func(f *fixture, relayed *message.RelayedLinkPage) {
			relayed.Author = f.Genesis.Operators[0]
			signPage(f, relayed)
		},
		"other recipient": func(f *fixture, relayed *message.RelayedLinkPage) {
			relayed.Page.Recipient[0]++
			signPage(f, relayed)
		},
		"later cursor": func(f *fixture, relayed *message.RelayedLinkPage) {
			relayed.Page.Cursor, relayed.Page.Links = relayed.Page.Links[0].RootDigest, nil
			signPage(f, relayed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAttestedCluster(t)
			f.Intercept = func(m *refereetest.Message) {
				if relayed, isPage := m.Content.(*message.RelayedLinkPage); isPage {
					modified := *relayed
					modifyPage(f, &modified)
					m.Content = &modified
				}
			}
			f.AdmitOperator(laterOperator)
			f.Loop.Advance(5 * time.Second)
			if f.hasEpochSecret(laterOperator) || f.Operators[len(f.Operators)-1].CheckReadiness() == nil {
				t.Fatal("the operator has created an epoch secret, or is ready")
			}
			f.Intercept = nil
			f.waitForEpochSecret(laterOperator)
		})
	}
}

func TestOneReplicaAndOneFaultyOperatorDoNotStopAJoin(t *testing.T) {
	for replica := range protocol.RefereeCount {
		t.Run(fmt.Sprint(replica), func(t *testing.T) {
			f := startAttestedCluster(t)
			faulty := f.Genesis.Operators[0]
			f.Intercept = func(m *refereetest.Message) {
				switch content := m.Content.(type) {
				case *message.LinkPageRequest:
					m.IsDropped = m.To == f.Genesis.Referees[replica].Key
				case *message.LinkPage:
					if m.From == faulty.SigningKey {
						invented := *content
						invented.Links = slices.Clone(content.Links)
						invented.Links[0].Link.Sequence++
						invented.Signature = protocoltest.NewKey(faulty.Name).Sign(invented.ComputeDigest(f.Genesis.ClusterID))
						m.Content = &invented
					}
				}
			}
			f.AdmitOperator(laterOperator)
			f.waitForEpochSecret(laterOperator)
		})
	}
}

// Replicas could otherwise collect an operator's pages before a link is attested, and hide it from the client.
func TestOperatorSignsAPageOnlyForAValidAndCopiedAdmission(t *testing.T) {
	f := startAttestedCluster(t)
	admission := ledgertest.NewAdmission(f.Genesis, laterOperator, laterOperator)
	countPages := func(recipient protocol.Admission) int {
		f.Sent = nil
		f.SendMessage(f.Genesis.Referees[0].Key, f.Genesis.Operators[0].SigningKey,
			&message.LinkPageQuery{Recipient: recipient})
		f.Loop.Advance(time.Second)
		return len(refereetest.ListSent[*message.LinkPage](f.Cluster))
	}
	f.RequireEqual("the page count before the record", countPages(admission), 0)
	f.AdmitOperator(laterOperator)
	f.Loop.Advance(2 * time.Second)
	unapproved := protocol.Admission{JoinRequest: admission.JoinRequest}
	f.RequireEqual("the page count without approvals", countPages(unapproved), 0)
	f.RequireEqual("the page count", countPages(admission), 1)
}

func TestNoAttestationOmitsAnOperatorThatHasJoined(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.AdmitOperator(laterOperator)
	f.waitForEpochSecret(laterOperator)
	for id := range f.Genesis.Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	if !f.startAttestation()() || f.startAttestation(laterOperator)() {
		t.Fatal("expected that only the response with the later operator is valid")
	}
	f.Intercept = func(m *refereetest.Message) {
		if query, isQuery := m.Content.(*message.LinkQuery); isQuery {
			modified := *query
			modified.PoolDigest = protocol.ComputePoolDigest(nil)
			if len(modified.Pool) > 0 && m.To == f.Genesis.Operators[0].SigningKey {
				modified.Pool = nil
			}
			m.Content = &modified
		}
	}
	f.Sent = nil
	if f.startAttestation(laterOperator)() || len(refereetest.ListSent[*message.LinkAttestation](f.Cluster)) > 0 {
		t.Fatal("an operator has answered a query that omits the later operator")
	}
	f.Intercept = nil
	f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: laterOperator}))
	if !f.startAttestation()() {
		t.Fatal("the link is not attested after the later operator's retirement")
	}
}

func TestOperatorsThatLackAnAdmissionAttestButSignNoPage(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.omitRetainedRecords(func(_ signature.PublicKey, body record.Body) bool {
		_, isAdmission := body.(*record.Admit)
		return isAdmission
	})
	f.AdmitOperator(laterOperator)
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	f.Loop.Advance(5 * time.Second)
	if !f.startAttestation()() || f.hasEpochSecret(laterOperator) {
		t.Fatal("expected an attested link, and no epoch secret of the later operator")
	}
}

func TestOperatorWithSkipLinkTransferJoinsWithoutPages(t *testing.T) {
	f := startAttestedCluster(t)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LinkPage](m) }
	f.SkipLinkTransfer = true
	f.AdmitOperator(laterOperator)
	f.waitForEpochSecret(laterOperator)
}

// An abandoned branch stays certified, and no later record removes an operator that only that branch has admitted.
func TestOneReplicaStopsNoAttestationWithALostAdmission(t *testing.T) {
	for replica := range protocol.RefereeCount {
		t.Run(fmt.Sprint(replica), func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			backup := f.TakeBackup()
			f.AdmitOperator(laterOperator)
			var lostEntries []record.CertifiedEntry
			f.WaitUntil("the operator has copied its admission", 5*time.Second, func() bool {
				return len(f.Operators[len(f.Operators)-1].ListAdmittedKeys()) == 1
			})
			for _, page := range refereetest.ListSent[*message.RetainedRecords](f.Cluster) {
				if page.StartIndex == 0 {
					lostEntries = page.Entries
				}
			}
			f.Intercept = func(m *refereetest.Message) {
				if page, isPage := m.Content.(*message.RetainedRecords); isPage && m.From == f.Genesis.Referees[replica].Key {
					m.Content = &message.RetainedRecords{StartIndex: page.StartIndex, Entries: lostEntries}
				}
			}
			f.RestoreBackup(backup)
			f.AcceptLoss()
			f.Intercept = nil
			f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
			if !f.startAttestation()() {
				t.Fatal("the link is not attested")
			}
		})
	}
}

// The pages of an operator that joins after a last resort begin before the recovery's record, and end before it too.
func TestOperatorJoinsAfterALastResortAndSeveralPagesOfLinks(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	for index := range 70 {
		f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name,
			protocoltest.NewKey(fmt.Sprint("replaced-", index)).GetSigner()))
	}
	backup := f.TakeBackup()
	f.enrollApprovers(protocoltest.NewKey("lost").GetSigner())
	f.Loop.Advance(time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.AdmitOperator(laterOperator)
	f.waitForEpochSecret(laterOperator)
	f.Sent = nil
	if !f.startAttestation()() {
		t.Fatal("the returned link is not attested")
	}
	f.RequireEqual("the attestation count", len(refereetest.ListSent[*message.LinkAttestation](f.Cluster)),
		len(f.Operators))
}
