package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// EvidenceAllowanceQuery asks whether a submission is exempt from its sender's budget.
type EvidenceAllowanceQuery struct {
	From       signature.PublicKey
	Submission *message.EvidenceSubmission
	IsExempt   bool
}
