package apilink

import (
	"encoding/hex"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// EncodeApprovalPolicy maps nil to nil.
func EncodeApprovalPolicy(policy *protocol.ApprovalPolicy) *keyforgev1.ApprovalPolicy {
	if policy == nil {
		return nil
	}
	encodeKeys := func(keys []protocol.SpendingKey) (encoded []string) {
		for _, key := range keys {
			encoded = append(encoded, hex.EncodeToString(key))
		}
		return encoded
	}
	return &keyforgev1.ApprovalPolicy{Quorum: policy.Quorum, Approvers: encodeKeys(policy.Approvers),
		RequiredApprovers: encodeKeys(policy.RequiredApprovers)}
}

// ParseApprovalPolicy is the inverse of EncodeApprovalPolicy, and validates the result.
func ParseApprovalPolicy(source *keyforgev1.ApprovalPolicy) (_ *protocol.ApprovalPolicy, err error) {
	if source == nil {
		return nil, nil
	}
	decodeKeys := func(encoded []string) (keys []protocol.SpendingKey) {
		for _, text := range encoded {
			key, decodingErr := hex.DecodeString(text)
			if decodingErr != nil || len(key) > protocol.MaxSpendingKeySize {
				err = fmt.Errorf("approver %.140q is not a public key in hex", text)
			}
			keys = append(keys, key)
		}
		return keys
	}
	policy := &protocol.ApprovalPolicy{Quorum: source.GetQuorum(), Approvers: decodeKeys(source.GetApprovers()),
		RequiredApprovers: decodeKeys(source.GetRequiredApprovers())}
	if err != nil {
		return nil, err
	}
	return policy, policy.ValidatePolicy()
}
