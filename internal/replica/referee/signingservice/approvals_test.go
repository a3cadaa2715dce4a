package signingservice_test

import (
	"crypto"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var (
	firstApprover  = protocoltest.NewKey("first approver").GetSigner()
	secondApprover = protocoltest.NewKey("second approver").GetSigner()
	thirdApprover  = protocoltest.NewKey("third approver").GetSigner()
	policyService  = protocoltest.NewKey("policy service").GetSigner()
)

// enrollApprovers requires two of the three approvers, and the policy service.
func (f *fixture) enrollApprovers(spendingKey crypto.Signer) {
	link := ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, spendingKey)
	latest := link.Chain.Latest
	latest.Policy = &protocol.ApprovalPolicy{Quorum: 2,
		Approvers: []protocol.SpendingKey{ledgertest.EncodeKey(firstApprover), ledgertest.EncodeKey(secondApprover),
			ledgertest.EncodeKey(thirdApprover)},
		RequiredApprovers: []protocol.SpendingKey{ledgertest.EncodeKey(policyService)}}
	latest.Signature = ledgertest.SignDigest(f.getRecoveryKey(),
		latest.ComputeDigest(link.Chain.Root.ComputeDigest(f.Genesis.ClusterID))).Value
	f.submitRecord(link)
}

// approveAuthorization approves a request of three signatures, of which authorization is the second.
func (f *fixture) approveAuthorization(
	authorization protocol.Authorization, extraLifetime time.Duration, approvers ...crypto.Signer,
) *protocol.SpendingApprovals {
	root, proofs := protocol.BuildApprovalTree([]protocol.Digest{{1}, authorization.ComputeApprovalLeaf(), {2}})
	approvals := &protocol.SpendingApprovals{Proof: proofs[1],
		Expiry: uint64(int64(authorization.Expiry) + extraLifetime.Milliseconds())}
	for _, approver := range approvers {
		approvals.Signatures = append(approvals.Signatures,
			*ledgertest.SignDigest(approver, protocol.ComputeApproverDigest(f.Genesis.ClusterID, root, approvals.Expiry)))
	}
	return approvals
}

// listInsufficientGrants returns the changes that the holder of the spending key, of all replicas' keys, of the policy
// service's and of one approver's can make to a grant. secondApprover has approved only other requests.
func (f *fixture) listInsufficientGrants() map[string]func(*protocol.Grant) {
	approveBy := func(approvers ...crypto.Signer) func(*protocol.Grant) {
		return func(g *protocol.Grant) { g.Approvals = f.approveAuthorization(g.Authorization, 0, approvers...) }
	}
	reuseApprovals := func(extraLifetime time.Duration, change func(*protocol.Authorization)) func(*protocol.Grant) {
		return func(g *protocol.Grant) {
			other := g.Authorization
			change(&other)
			g.Approvals = f.approveAuthorization(other, extraLifetime, firstApprover, secondApprover, policyService)
		}
	}
	keepAuthorization := func(*protocol.Authorization) {}
	return map[string]func(*protocol.Grant){
		"no approvals":              func(*protocol.Grant) {},
		"one approver short":        approveBy(firstApprover, policyService),
		"one approver twice":        approveBy(firstApprover, firstApprover, policyService),
		"the policy service twice":  approveBy(firstApprover, policyService, policyService),
		"the spending key approves": approveBy(firstApprover, credential, policyService),
		"an unknown key approves":   approveBy(firstApprover, thief, policyService),
		"no policy service":         approveBy(firstApprover, secondApprover, thirdApprover),
		"a forged approval": func(g *protocol.Grant) {
			approveBy(firstApprover, thief, policyService)(g)
			g.Approvals.Signatures[1].Key = ledgertest.EncodeKey(secondApprover)
		},
		"another message":  reuseApprovals(0, func(a *protocol.Authorization) { a.MessageDigest[0]++ }),
		"another key":      reuseApprovals(0, func(a *protocol.Authorization) { a.PublicKey = []byte("other") }),
		"expired":          reuseApprovals(-time.Millisecond, keepAuthorization),
		"a distant expiry": reuseApprovals(protocol.MaxApprovalLifetime+time.Millisecond, keepAuthorization),
		"an extended expiry": func(g *protocol.Grant) {
			reuseApprovals(-time.Hour, keepAuthorization)(g)
			g.Approvals.Expiry = g.Authorization.Expiry
		},
	}
}

func (f *fixture) listForgedPolicies() map[string]func(*protocol.Grant) {
	return map[string]func(*protocol.Grant){
		"no chain":                func(g *protocol.Grant) { g.Opening = nil },
		"the earlier link":        func(g *protocol.Grant) { g.Opening.Chain.Latest = nil },
		"the link with no policy": func(g *protocol.Grant) { g.Opening.Chain.Latest.Policy = nil },
		"the link with a lower quorum": func(g *protocol.Grant) {
			g.Opening.Chain.Latest.Policy.Quorum = 1
			g.Approvals = f.approveAuthorization(g.Authorization, 0, firstApprover, policyService)
		},
		"a later link by another key": func(g *protocol.Grant) {
			g.Opening.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, g.Opening.Chain, credential, firstApprover)
		},
	}
}

func (f *fixture) requireQuorumOfApprovers(spendingKey crypto.Signer) {
	f.Helper()
	key := f.GetKey(f.Leader, "vault")
	for _, changes := range []map[string]func(*protocol.Grant){f.listInsufficientGrants(), f.listForgedPolicies()} {
		for name, change := range changes {
			grant := f.newGrant(protocol.PurposeSign, spendingKey, f.getOpening())
			if change(grant); f.submitOutsideLedger(key, grant) {
				f.Errorf("%s: the holders signed", name)
			}
		}
	}
	grant := f.newGrant(protocol.PurposeSign, spendingKey, f.getOpening())
	grant.Approvals = f.approveAuthorization(grant.Authorization, protocol.MaxApprovalLifetime, thirdApprover,
		policyService, firstApprover)
	if !f.submitOutsideLedger(key, grant) {
		f.Fatal("the control case with a quorum yields no signature")
	}
}

func TestFiveReplicaKeysAndOneApproverShortObtainNoSignature(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.enrollApprovers(credential)
	f.Loop.Advance(2 * time.Second)
	f.requireQuorumOfApprovers(credential)
	for id := range f.Leader.GetView().GetRegistry().Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.Loop.Advance(5 * time.Second)
	f.requireQuorumOfApprovers(credential)
}

func TestNoHolderJoinsAnECDSASignatureOneApproverShort(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	f.enrollApprovers(credential)
	f.Loop.Advance(2 * time.Second)
	key, digest := f.GetKey(f.Leader, "ecdsa"), make([]byte, protocol.ECDSADigestSize)
	countJoins := func(change func(*protocol.Grant)) int {
		grant := &protocol.Grant{Opening: f.getOpening(),
			Authorization: f.newRequest(protocol.PurposeSignECDSA).Authorization}
		grant.Opening.Salt = f.Leader.GetView().DerivePinSalt(f.GetOwner("ecdsa"))
		grant.Authorization.PublicKey = f.ecdsaKey
		grant.Authorization.MessageDigest = protocol.ComputeMessageDigest(protocol.Digest{}, digest)
		grant.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, grant.Authorization)
		change(grant)
		assignment := f.newAssignment(key, grant, digest)
		assignment.Committee, assignment.Coordinator = assignment.Holders, f.Genesis.Coordinators[0].Key
		f.Sent = nil
		for _, replica := range f.Genesis.Referees {
			f.SendMessage(replica.Key, assignment.Coordinator, assignment)
		}
		f.Loop.Advance(time.Second)
		return len(refereetest.ListSent[*message.ECDSAJoinResponse](f.Cluster))
	}
	for _, changes := range []map[string]func(*protocol.Grant){f.listInsufficientGrants(), f.listForgedPolicies()} {
		for name, change := range changes {
			if count := countJoins(change); count > 0 {
				t.Errorf("%s: %d holders joined", name, count)
			}
		}
	}
	if countJoins(func(g *protocol.Grant) {
		g.Approvals = f.approveAuthorization(g.Authorization, 0, firstApprover, secondApprover, policyService)
	}) == 0 {
		t.Error("no holder joins the control case with a quorum")
	}
}

// statePolicy starts a policy epoch in which any one of approvers suffices, and returns that epoch.
func (f *fixture) statePolicy(approvers ...crypto.Signer) uint32 {
	extension := ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, credential)
	link := extension.Chain.Latest
	link.Sequence, link.Policy = link.ComputeNextEpochSequence(time.Time{}), &protocol.ApprovalPolicy{Quorum: 1}
	for _, approver := range approvers {
		link.Policy.Approvers = append(link.Policy.Approvers, ledgertest.EncodeKey(approver))
	}
	link.Signature = ledgertest.SignDigest(f.getRecoveryKey(),
		link.ComputeDigest(extension.Chain.Root.ComputeDigest(f.Genesis.ClusterID))).Value
	f.submitRecord(extension)
	f.Loop.Advance(2 * time.Second)
	return uint32(link.GetPolicyEpoch())
}

// The requests bypass the API and the ledger. A last resort loses every link, and operators return only the highest.
func TestHoldersCountNoApprovalFromBeforeItsApproversRemoval(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	backup := f.TakeBackup()
	requireResult := func(approver crypto.Signer, signedEpoch, claimedEpoch uint32, isExpected bool) {
		t.Helper()
		grant := f.newGrant(protocol.PurposeSign, credential, f.getOpening())
		grant.Approvals = &protocol.SpendingApprovals{Expiry: grant.Authorization.Expiry, PolicyEpoch: signedEpoch}
		grant.Approvals.Signatures = []protocol.SpendingSignature{*ledgertest.SignDigest(approver,
			grant.Approvals.ComputeDigest(f.Genesis.ClusterID, grant.Opening.Chain.Root.RecoveryKey, &grant.Authorization))}
		grant.Approvals.PolicyEpoch = claimedEpoch
		if actual := f.submitOutsideLedger(f.GetKey(f.Leader, "vault"), grant); actual != isExpected {
			t.Errorf("the holders sign for an approval of epoch %d under epoch %d: %t, expected %t", signedEpoch,
				claimedEpoch, actual, isExpected)
		}
	}
	first := f.statePolicy(firstApprover, secondApprover)
	requireResult(secondApprover, 0, 0, true)
	requireResult(secondApprover, first, first, true)
	f.statePolicy(firstApprover)
	current := f.statePolicy(firstApprover, secondApprover)
	requireOnlyCurrentApprovals := func() {
		t.Helper()
		requireResult(secondApprover, 0, 0, false)
		requireResult(secondApprover, first, first, false)
		requireResult(secondApprover, first, current, false)
		requireResult(secondApprover, 0, current, false)
		requireResult(secondApprover, current, current, true)
		requireResult(firstApprover, 0, 0, true)
	}
	requireOnlyCurrentApprovals()
	for id := range f.Leader.GetView().GetRegistry().Operators {
		f.RestartOperator(protocol.OperatorID(id))
	}
	f.Loop.Advance(5 * time.Second)
	requireOnlyCurrentApprovals()
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.WaitUntil("the link is recorded", 10*time.Second, func() bool {
		return f.getOpening().Chain.GetHighestLink().Policy != nil
	})
	requireOnlyCurrentApprovals()
}

func TestOperatorsReturnTheApproversThatALastResortHasLost(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.enrollApprovers(credential)
	f.Loop.Advance(2 * time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.WaitUntil("the link is recorded", 10*time.Second, func() bool {
		return f.getOpening().Chain.GetHighestLink().Policy != nil
	})
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), time.Second), refusal.Rejected)
}

// The SDK and the API accept a stricter policy only in this form, with a new spending key.
func TestWithholdingTheLinkOfANewSpendingKeyAvoidsNoApprover(t *testing.T) {
	spendingKey := protocoltest.NewKey("next").GetSigner()
	f := startEnrolledCluster(t, refereetest.Options{})
	firstOpening := f.getOpening()
	f.withholdLinks(f.GetKey(f.Leader, "vault").Descriptor.Members)
	f.enrollApprovers(spendingKey)
	f.Loop.Advance(2 * time.Second)
	if !f.signOutsideLedger(f.GetKey(f.Leader, "vault"), credential, firstOpening) {
		t.Fatal("the holders know the link, so the test does not withhold it")
	}
	if f.signOutsideLedger(f.GetKey(f.Leader, "vault"), spendingKey, firstOpening) {
		t.Fatal("the holders signed for the new key under link 0")
	}
	f.requireQuorumOfApprovers(spendingKey)
}

func TestLedgerRecordsOnlyAnApprovedRequest(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	unapproved := f.newRequest(protocol.PurposeSign)
	unapproved.Approvals = f.approveAuthorization(unapproved.Authorization, 0, firstApprover)
	f.RequireRefusal(f.WaitForCall(f.startSignature(unapproved), time.Second), refusal.Rejected)
	f.enrollApprovers(credential)
	size := f.Leader.GetView().Size
	for name, change := range f.listInsufficientGrants() {
		request := f.newRequest(protocol.PurposeSign)
		grant := &protocol.Grant{Authorization: request.Authorization}
		change(grant)
		request.Approvals = grant.Approvals
		refused := f.RequireRefusal(f.WaitForCall(f.startSignature(request), time.Second), refusal.Rejected)
		if !strings.Contains(refused.Message, "approv") || f.Leader.GetView().Size != size {
			t.Errorf("%s: the refusal is %q, and the ledger has grown by %d", name, refused.Message,
				f.Leader.GetView().Size-size)
		}
	}
	request := f.newRequest(protocol.PurposeSign)
	request.Approvals = f.approveAuthorization(request.Authorization, time.Hour, firstApprover, secondApprover,
		policyService)
	f.RequireSuccess(f.WaitForCall(f.startSignature(request), time.Second))
	f.submitRecord(f.newRequest(protocol.PurposeExport)) // The recovery key needs no approver.
}

func TestLedgerRejectsAnInvalidPolicy(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	first, second := ledgertest.EncodeKey(firstApprover), ledgertest.EncodeKey(secondApprover)
	type keys = []protocol.SpendingKey
	for expected, policy := range map[string]protocol.ApprovalPolicy{
		"0 approvers":       {},
		"the quorum is 0":   {Approvers: keys{first}},
		"the quorum is 2":   {Quorum: 2, Approvers: keys{first}, RequiredApprovers: keys{second}},
		"named twice":       {Quorum: 1, Approvers: keys{first}, RequiredApprovers: keys{first}},
		"also the spending": {Quorum: 1, Approvers: keys{ledgertest.EncodeKey(credential)}},
		"the recovery key":  {RequiredApprovers: keys{ledgertest.EncodeKey(f.getRecoveryKey())}},
		"neither":           {Quorum: 1, Approvers: keys{slices.Concat(first, []byte{0})}},
	} {
		link := ledgertest.NewLink(f.Leader.GetView(), f.Genesis.Tenants[0].Name, credential)
		link.Chain.Latest.Policy = &policy
		link.Chain.Latest.Signature = ledgertest.SignDigest(f.getRecoveryKey(),
			link.Chain.Latest.ComputeDigest(link.Chain.Root.ComputeDigest(f.Genesis.ClusterID))).Value
		var err error
		f.Leader.SubmitTenantRecord(link, func(_ uint64, result error) { err = result })
		if f.Loop.Advance(time.Second); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
