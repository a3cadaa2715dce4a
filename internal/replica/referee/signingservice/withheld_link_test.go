package signingservice_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// withholdLinks keeps every later link from operators.
func (f *fixture) withholdLinks(operators []protocol.Member) {
	f.Intercept = func(m *refereetest.Message) {
		switch m.Content.(type) {
		case *message.RetentionNotice, *message.RetainedRecords:
			m.IsDropped = slices.ContainsFunc(operators, func(o protocol.Member) bool { return o.SigningKey == m.To })
		}
	}
}

// startAttestation returns a function that waits for the result, and reports whether the SDK would accept a
// response that omits the later operators with hiddenNames.
func (f *fixture) startAttestation(hiddenNames ...string) (waitForVerification func() bool) {
	var nonce protocol.Digest
	var result *linkattestation.Result
	rand.Read(nonce[:])
	chain := f.getOpening().Chain
	f.Leader.AttestLink(chain.Root.Tenant, nonce, func(received linkattestation.Result, err error) {
		f.RequireSuccess(err)
		result = &received
	})
	return func() bool {
		f.WaitUntil("the round has ended", 5*time.Second, func() bool { return result != nil })
		var claims []validity.AttestationClaim
		for index, operator := range result.Operators {
			isListed := !operator.IsRemoved() && !slices.Contains(hiddenNames, operator.Name)
			if isListed || index < len(f.Genesis.Operators) {
				claims = append(claims, validity.AttestationClaim{Admission: wire.Encode(&operator.Admission),
					Signature: result.Signatures[operator.SigningKey]})
			}
		}
		authority := f.Leader.GetView().GetAuthority()
		return validity.TallyAttestations(authority, func(poolDigest protocol.Digest) protocol.Digest {
			return chain.Latest.ComputeAttestationDigest(chain.Root.ComputeDigest(f.Genesis.ClusterID),
				protocol.ComputeTreeRoot(nonce, result.NonceProof), poolDigest)
		}, claims, nil).IsSufficient(f.Genesis)
	}
}

// countSignersOfLinkZero returns how many holders join a request by the replaced spending key, without approvals.
func (f *fixture) countSignersOfLinkZero() int {
	opening := f.getOpening()
	opening.Chain.Latest = nil
	f.sendOutsideLedger(f.GetKey(f.Leader, "vault"), f.newGrant(protocol.PurposeSign, credential, opening))
	signers := make(map[signature.PublicKey]bool)
	for _, m := range f.Sent {
		if refereetest.HasType[*message.NonceResponse](m) {
			signers[m.From] = true
		}
	}
	return len(signers)
}

func TestReplacedSpendingKeyAvoidsNoApproverOnceTheLinkIsAttested(t *testing.T) {
	const committeeSize, threshold, faultyCount = 7, 5, 2
	for withheldCount := range committeeSize + 1 {
		t.Run(fmt.Sprint(withheldCount), func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{CommitteeSize: committeeSize, Threshold: threshold})
			f.withholdLinks(f.GetKey(f.Leader, "vault").Descriptor.Members[:withheldCount])
			f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
			isAttested, signerCount := f.startAttestation()(), f.countSignersOfLinkZero()
			f.RequireEqual("the number of holders that accept link 0", signerCount, withheldCount)
			if canSign := signerCount+faultyCount >= threshold; isAttested == canSign {
				t.Fatalf("the attestation's success is %t, and %d honest holders accept link 0", isAttested, signerCount)
			}
			f.Intercept = nil
			for id := range committeeSize {
				f.RestartOperator(protocol.OperatorID(id))
			}
			f.Loop.Advance(5 * time.Second)
			if !f.startAttestation()() || f.countSignersOfLinkZero() > 0 {
				t.Fatal("the link is not in effect once the replicas deliver it")
			}
		})
	}
}

// The replicas could reshare the key to the operators that lack the link.
func TestOperatorsOutsideTheCommitteeMustAttestALinkToo(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{OperatorCount: 6, CommitteeSize: 4})
	members := f.GetKey(f.Leader, "vault").Descriptor.Members
	var others []protocol.Member
	for _, operator := range f.Genesis.Operators {
		if !slices.ContainsFunc(members, func(m protocol.Member) bool { return m.SigningKey == operator.SigningKey }) {
			others = append(others, protocol.Member{SigningKey: operator.SigningKey})
		}
	}
	f.withholdLinks(others)
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	if f.startAttestation()() {
		t.Fatalf("the link is attested, although %d operators lack it", len(others))
	}
}

// An operator with an empty disk sees exactly what it would see if the tenant had signed no link.
func TestEmptiedDisksLoseAnAttestedLinkWhileItIsWithheld(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	if !f.startAttestation()() {
		t.Fatal("the link is not attested")
	}
	members := f.GetKey(f.Leader, "vault").Descriptor.Members
	f.withholdLinks(members)
	for _, member := range members[:2] {
		f.EmptyDataDirectory(member.Operator)
	}
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the number of holders that accept link 0", f.countSignersOfLinkZero(), 2)
	if f.startAttestation()() {
		t.Fatal("a repeated attestation does not detect the loss")
	}
}

func TestConcurrentAttestationRequestsShareOneRound(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.enrollApprovers(protocoltest.NewKey("next").GetSigner())
	f.Loop.Advance(2 * time.Second)
	f.Sent = nil
	var verifications []func() bool
	for range 50 {
		verifications = append(verifications, f.startAttestation())
	}
	for index, waitForVerification := range verifications {
		if !waitForVerification() {
			t.Fatalf("the attestations for request %d are invalid", index)
		}
	}
	f.RequireEqual("the query count of the first request's round and the others'",
		len(refereetest.ListSent[*message.LinkQuery](f.Cluster)), 2*len(f.Operators))
}

// The replicas name their own spending key in link 0 to a host that has only the recovery key.
func TestOperatorsAttestNoLinkOfAChainWithAFalseLinkZero(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Loop.Advance(2 * time.Second)
	realChain, next := f.getOpening().Chain, protocoltest.NewKey("next").GetSigner()
	falseChain := realChain
	falseChain.Root.SpendingKey = ledgertest.EncodeKey(thief)
	countAttestations := func(chain protocol.CredentialChain) int {
		opening := f.getOpening()
		opening.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, chain, next, f.getRecoveryKey())
		// Each holder stores the link of a certified request, even if its chain does not open the pin.
		f.sendOutsideLedger(f.GetKey(f.Leader, "vault"), f.newGrant(protocol.PurposeSign, next, opening))
		f.Intercept = func(m *refereetest.Message) {
			if query, isQuery := m.Content.(*message.LinkQuery); isQuery {
				query.RootDigest = chain.Root.ComputeDigest(f.Genesis.ClusterID)
			}
		}
		f.Sent = nil
		f.startAttestation()()
		return len(refereetest.ListSent[*message.LinkAttestation](f.Cluster))
	}
	f.submitRecord(ledgertest.NewLink(f.Leader.GetView(), realChain.Root.Tenant, next))
	f.RequireEqual("the attestation count of the false chain", countAttestations(falseChain), 0)
	f.RequireEqual("the attestation count of the real chain", countAttestations(realChain), len(f.Operators))
}
