package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// EvidenceAllowanceQuery asks whether a submission is exempt from its sender's budget.
type EvidenceAllowanceQuery struct {
	From       signature.PublicKey
	Submission *message.EvidenceSubmission
	IsExempt   bool
}
