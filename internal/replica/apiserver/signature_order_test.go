package apiserver_test

import (
	"crypto"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// signatureSchedule signs in advance, by the ledger's state at that time, and delivers in any order and any number of
// times. Alice changes her keys and approvers, and never names a key that she knows to be removed. Bob's certificate
// enrolls and cancels.
type signatureSchedule struct {
	*virtualService
	t         *testing.T
	random    *rand.Rand
	publicKey []byte
	// names maps each encoded key to its name. removedKeys holds the encoded keys that have lost their right.
	names       map[string]string
	removedKeys map[string]bool
	links       []*protocol.ChainLink
	// fastLinks were dated by a fast clock, so only the ledger can order them.
	fastLinks []*protocol.ChainLink
	records   []record.Body
	// usedApprovals holds the use digest of each accepted request.
	usedApprovals map[protocol.Digest]bool
	// counts holds the number of outcomes of each kind.
	counts map[string]int
}

func (s *signatureSchedule) createKey() string {
	name := fmt.Sprint("key ", len(s.names))
	s.names[string(ledgertest.EncodeKey(deriveSigner(name)))] = name
	return name
}

func (s *signatureSchedule) getSigner(key protocol.SpendingKey) crypto.Signer {
	return deriveSigner(s.names[string(key)])
}

// signChange replaces the spending key, adds an approver and keeps that key, or replaces it and one approver.
func (s *signatureSchedule) signChange(kind int) *protocol.ChainLink {
	current := s.getChain().Latest
	policy := &client.ApprovalPolicy{Quorum: 1, Approvers: []crypto.PublicKey{derivePublicKey(s.createKey())}}
	for _, key := range current.Policy.Approvers {
		policy.Approvers = append(policy.Approvers, s.getSigner(key).Public())
	}
	switch kind {
	case 0:
		return s.prepareLink(s.t, s.createKey(), nil)
	case 1:
		return s.prepareLink(s.t, s.names[string(current.SpendingKey)], policy)
	default:
		policy.Approvers = policy.Approvers[:len(policy.Approvers)-1]
		return s.prepareLink(s.t, s.createKey(), policy)
	}
}

// signFastChange returns a change from a clock that is up to four minutes fast, with and without its binding.
func (s *signatureSchedule) signFastChange() []*protocol.ChainLink {
	link, current := *s.signChange(s.random.IntN(3)), s.getChain().Latest
	fastTime := time.Now().Add(time.Duration(s.random.IntN(240)) * time.Second)
	if link.GetPolicyEpoch() > current.GetPolicyEpoch() {
		link.Sequence = current.ComputeNextEpochSequence(fastTime)
	} else {
		link.Sequence = current.ComputeNextSequence(fastTime)
	}
	bound := s.signLink(link)
	return []*protocol.ChainLink{removeBinding(bound), bound}
}

// signSpendingRequests returns the records that one set of approvals could yield: under two new request IDs, and as the
// repetition of the first ID of all.
func (s *signatureSchedule) signSpendingRequests() []record.Body {
	expiry := uint64(time.Now().Add(protocol.MaxAuthorizationLifetime).UnixMilli())
	return []record.Body{s.signSpendingRequest(len(s.records)+1, expiry),
		&record.ConsumeApprovals{Request: *s.signSpendingRequest(0, expiry)}, s.signSpendingRequest(len(s.records), expiry)}
}

func (s *signatureSchedule) signSpendingRequest(requestNumber int, expiry uint64) *record.SpendingRequest {
	link, clusterID := s.getChain().Latest, s.fixture.Genesis.ClusterID
	authorization := ledgertest.SignAuthorization(clusterID, s.getSigner(link.SpendingKey), protocol.Authorization{
		Purpose: protocol.PurposeSign, PublicKey: s.publicKey, RequestID: protocol.RequestID{byte(requestNumber)},
		Expiry: expiry})
	approver := s.getSigner(link.Policy.Approvers[len(link.Policy.Approvers)-1])
	digest := protocol.ComputeApproverDigest(clusterID, authorization.ComputeApprovalLeaf(), authorization.Expiry)
	return &record.SpendingRequest{Tenant: "alice", Authorization: authorization, Approvals: &protocol.SpendingApprovals{
		Expiry: authorization.Expiry, Signatures: []protocol.SpendingSignature{*ledgertest.SignDigest(approver, digest)}}}
}

func (s *signatureSchedule) signEnrollmentChange() record.Body {
	view := s.fixture.GetView()
	enrollment := protocoltest.Require(view.GetEnrollment("bob"))
	if enrollment.Pending == nil || s.random.IntN(3) == 0 {
		return ledgertest.NewEnroll(view, "bob", deriveSigner("bob"), deriveSigner(s.createKey()), nil)
	}
	return &record.CancelEnrollment{ID: enrollment.ID, Signature: *ledgertest.SignDigest(deriveSigner("bob"),
		enrollment.ID.ComputeCancellationDigest(view.Genesis.ClusterID))}
}

func listLinkKeys(link *protocol.ChainLink) []protocol.SpendingKey {
	return append(slices.Clone(link.Policy.Approvers), link.SpendingKey)
}

// listCurrentKeys returns the keys of alice's highest link, and bob's pending key.
func (s *signatureSchedule) listCurrentKeys() []protocol.SpendingKey {
	keys := listLinkKeys(s.getChain().Latest)
	if pending := protocoltest.Require(s.fixture.GetView().GetEnrollment("bob")).Pending; pending != nil {
		keys = append(keys, pending.Key)
	}
	return keys
}

func (s *signatureSchedule) requireNotRemoved(subject string, keys ...protocol.SpendingKey) {
	for _, key := range keys {
		if s.removedKeys[string(key)] {
			s.t.Fatalf("%s accepts %s, which was removed", subject, s.names[string(key)])
		}
	}
}

// deliverRecord bypasses the API and the leader's checks, as a faulty leader does.
func (s *signatureSchedule) deliverRecord(body record.Body) {
	if request, isRequest := body.(*record.SpendingRequest); isRequest {
		body = new(*request) // The ledger adds the opening.
	}
	isAccepted := s.fixture.SubmitCommand(state.NewCommand(time.Now(), body)).Rejection == nil
	s.counts[fmt.Sprintf("%T %t", body, isAccepted)]++
	if consumption, isConsumption := body.(*record.ConsumeApprovals); isConsumption {
		body = &consumption.Request
	}
	if request, isRequest := body.(*record.SpendingRequest); isRequest && isAccepted {
		s.requireNotRemoved("a request", request.Authorization.Signature.Key, request.Approvals.Signatures[0].Key)
		digest := request.Approvals.ComputeUseDigest(s.fixture.Genesis.ClusterID, nil, &request.Authorization)
		if s.usedApprovals[digest] {
			s.t.Fatal("the ledger accepts approvals twice")
		}
		s.usedApprovals[digest] = true
	}
}

// selectRecent prefers the last elements, which are more often valid.
func selectRecent[T any](random *rand.Rand, elements []T) T {
	return elements[len(elements)-1-random.IntN(1+random.IntN(len(elements)))]
}

func (s *signatureSchedule) runStep() {
	previousKeys := s.listCurrentKeys()
	switch choice := s.random.IntN(15); {
	case choice < 2:
		s.links = append(s.links, s.signChange(s.random.IntN(3)))
	case choice == 2:
		s.records = append(append(s.records, s.signSpendingRequests()...), s.signEnrollmentChange())
	case choice < 5:
		s.counts[fmt.Sprint("API ", s.submitLink(selectRecent(s.random, s.links)))]++
	case choice == 5:
		s.deliverRecord(s.newLinkCommand(selectRecent(s.random, s.links)).Body)
	case choice < 10:
		s.deliverRecord(selectRecent(s.random, s.records))
	case choice == 12 && protocoltest.Require(s.fixture.GetView().GetEnrollment("alice")).BoundLinkIndex > 0:
		s.fastLinks = append(s.fastLinks, s.signFastChange()...)
	case choice > 12 && len(s.fastLinks) > 0:
		command := s.newLinkCommand(selectRecent(s.random, s.fastLinks))
		s.counts[fmt.Sprint("fast link ", s.fixture.SubmitCommand(command).Rejection == nil)]++
	default:
		time.Sleep(time.Duration(s.random.IntN(20_000)) * time.Millisecond)
	}
	currentKeys := s.listCurrentKeys()
	s.requireNotRemoved("the ledger", currentKeys...)
	for _, key := range previousKeys {
		s.removedKeys[string(key)] = !slices.ContainsFunc(currentKeys,
			func(other protocol.SpendingKey) bool { return slices.Equal(key, other) })
	}
	for _, link := range s.links {
		if s.isAcceptedByHolder(link) {
			s.requireNotRemoved("a holder", listLinkKeys(link)...)
		}
	}
}

func TestNoRemovedKeyRegainsARightInAnyOrderOfSignatures(t *testing.T) {
	const seedCount, stepCount = 12, 100
	counts := make(map[string]int)
	for seed := range uint64(seedCount) {
		runVirtualService(t, func(t *testing.T, service *virtualService) {
			t.Log("seed", seed)
			s := &signatureSchedule{virtualService: service, t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts,
				names: make(map[string]string), removedKeys: make(map[string]bool),
				usedApprovals: make(map[protocol.Digest]bool)}
			s.selectVersionNow(protocol.Version6)
			policy := client.ApprovalPolicy{Quorum: 1, Approvers: []crypto.PublicKey{derivePublicKey(s.createKey())}}
			firstKey := s.createKey()
			protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).EnrollApprovers(t.Context(),
				derivePublicKey(firstKey), policy, ledgertest.GetRecoveryKey("alice")))
			s.issueTenantKey("alice", "vault")
			s.issueTenantKey("bob", "other vault")
			view := s.fixture.GetView()
			vault := protocoltest.Require(view.GetOwnedVault(log.Owner{Tenant: "alice", VaultID: "vault"}))
			s.publicKey = protocoltest.Require(view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex)).PublicKey
			time.Sleep(time.Minute)
			s.links = append(s.links, s.prepareLinkOfRelease050(firstKey, s.signChange(1).Policy))
			s.records = append(s.records, s.signSpendingRequest(0, uint64(time.Now().Add(time.Minute).UnixMilli())))
			s.selectVersionNow(protocol.Version7)
			s.deliverRecord(s.records[0])
			for range stepCount {
				s.runStep()
			}
			last := s.signChange(2)
			if !s.isAcceptedByHolder(last) || !s.submitLink(last) {
				t.Error("a holder or the API refuses a link that is delivered at once")
			}
		})
	}
	for _, kind := range []string{"API", "*record.ExtendChain", "*record.SpendingRequest", "*record.Enroll",
		"*record.CancelEnrollment", "*record.ConsumeApprovals", "fast link"} {
		if counts[kind+" true"] == 0 || counts[kind+" false"] == 0 {
			t.Errorf("the outcomes are %v, expected that each of %s is accepted and refused", counts, kind)
		}
	}
}
