package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const policyKeyCount = 4

// listPolicies returns nil and every valid policy over policyKeyCount keys.
func listPolicies() []*protocol.ApprovalPolicy {
	assignments := []protocol.ApprovalPolicy{{}}
	for index := range byte(policyKeyCount) {
		for _, unchanged := range assignments {
			counted, required := unchanged, unchanged
			counted.Approvers = append([]protocol.SpendingKey{{index}}, unchanged.Approvers...)
			required.RequiredApprovers = append([]protocol.SpendingKey{{index}}, unchanged.RequiredApprovers...)
			assignments = append(assignments, counted, required)
		}
	}
	policies := []*protocol.ApprovalPolicy{nil}
	for _, policy := range assignments[1:] {
		for quorum := min(len(policy.Approvers), 1); quorum <= len(policy.Approvers); quorum++ {
			policy.Quorum = uint32(quorum)
			policies = append(policies, new(policy))
		}
	}
	return policies
}

// isSatisfied reports whether the approvers whose bits are set in keyMask satisfy policy.
func isSatisfied(policy *protocol.ApprovalPolicy, keyMask int) bool {
	if policy == nil {
		return true
	}
	var signatures []protocol.SpendingSignature
	for index := range byte(policyKeyCount) {
		if key := (protocol.SpendingKey{index}); keyMask>>index&1 == 1 && policy.HasApprover(key) {
			signatures = append(signatures, protocol.SpendingSignature{Key: key})
		}
	}
	return policy.CheckQuorum(signatures) == nil
}

func TestSpendingKeyIsReusedOnlyIfItsEarlierLinkAllowsNoOtherApprovers(t *testing.T) {
	policies, acceptedCount := listPolicies(), 0
	for _, earlierPolicy := range policies {
		earlier := protocol.ChainLink{SpendingKey: protocol.SpendingKey("key"), Policy: earlierPolicy}
		for _, policy := range policies {
			if err := (&protocol.ChainLink{SpendingKey: protocol.SpendingKey("new"), Policy: policy}).CheckKeyReuse(
				earlier); err != nil {
				t.Fatalf("a new key is refused: %v", err)
			}
			if (&protocol.ChainLink{SpendingKey: earlier.SpendingKey, Policy: policy}).CheckKeyReuse(earlier) != nil {
				if policy == nil || policy == earlierPolicy {
					t.Fatalf("policy %v is refused after %v", policy, earlierPolicy)
				}
				continue
			}
			acceptedCount++
			for keyMask := range 1 << policyKeyCount {
				if isSatisfied(earlierPolicy, keyMask) && !isSatisfied(policy, keyMask) {
					t.Fatalf("policy %v is accepted after %v, which approvers %04b satisfy", policy, earlierPolicy, keyMask)
				}
			}
		}
	}
	if acceptedCount <= 2*len(policies) {
		t.Errorf("%d pairs of %d policies are accepted, expected weaker policies too", acceptedCount, len(policies))
	}
}
