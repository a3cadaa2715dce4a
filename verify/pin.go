package verify

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PinReport names the keys whose authorizations the holders of a pinned key accept. Keys are hexadecimal.
type PinReport struct {
	Tenant string `json:"tenant"`
	// Generation is the first that has the pin.
	Generation  int    `json:"generation"`
	RecoveryKey string `json:"recovery_key"`
	// SpendingKey is that of the link with LinkSequence. The recovery key may have signed a later link.
	SpendingKey  string `json:"spending_key"`
	LinkSequence uint64 `json:"link_sequence,string"`
	// ApprovalPolicy is that of the same link, or nil.
	ApprovalPolicy *auditlog.ApprovalPolicy `json:"approval_policy,omitempty"`
}

// UnmarshalJSON also reads the reports that earlier releases have written.
func (r *PinReport) UnmarshalJSON(content []byte) error {
	type fields PinReport
	decoded := struct {
		*fields
		LinkSequence json.Number `json:"link_sequence"`
	}{fields: (*fields)(r)}
	err := json.Unmarshal(content, &decoded)
	if err == nil {
		r.LinkSequence, err = auditlog.ParseSequence(decoded.LinkSequence)
	}
	return err
}

func (r *PinReport) String() string {
	if r == nil {
		return "The key is not pinned to a recovery key."
	}
	text := fmt.Sprintf("From generation %d, the key is pinned to recovery key %s of tenant %q. "+
		"Link %d names spending key %s.", r.Generation, r.RecoveryKey, r.Tenant, r.LinkSequence, r.SpendingKey)
	if r.ApprovalPolicy != nil {
		text += fmt.Sprintf(" Its signatures need %s.", r.ApprovalPolicy)
	}
	return text
}

// followPin requires that a generation keeps the pin of its predecessor.
func (k *keyChain) followPin(number int, pin protocol.Digest) error {
	if k.pin == (protocol.Digest{}) {
		k.pin, k.firstPinnedGeneration = pin, number
	} else if pin != k.pin {
		return fmt.Errorf("the pin is %s, expected the previous generation's pin %s", pin, k.pin)
	}
	return nil
}

// verifyPin follows the last generation. It returns nil for a key without a pin.
func (k *keyChain) verifyPin() (*PinReport, error) {
	if isPinned := k.pin != (protocol.Digest{}); isPinned != (len(k.file.PinOpening) > 0) {
		return nil, errors.New("the file must have the field pin_opening exactly if the key is pinned")
	} else if !isPinned {
		return nil, nil
	}
	var opening protocol.PinOpening
	if err := wire.Decode(k.file.PinOpening, &opening); err != nil {
		return nil, err
	}
	root, link := &opening.Chain.Root, opening.Chain.GetHighestLink()
	if k.file.Tenant != "" && root.Tenant != k.file.Tenant {
		return nil, fmt.Errorf("the credential chain belongs to tenant %q, expected %q", root.Tenant, k.file.Tenant)
	}
	clusterID := k.genesis.ClusterID
	if err := errors.Join(opening.VerifyPin(clusterID, k.file.Scheme, k.pin),
		opening.Chain.VerifyLink(clusterID)); err != nil {
		return nil, err
	}
	return &PinReport{Tenant: root.Tenant, Generation: k.firstPinnedGeneration, LinkSequence: link.Sequence,
		RecoveryKey: hex.EncodeToString(root.RecoveryKey), SpendingKey: hex.EncodeToString(link.SpendingKey),
		ApprovalPolicy: auditlog.DescribePolicy(link.Policy)}, nil
}
