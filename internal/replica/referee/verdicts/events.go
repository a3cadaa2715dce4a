package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// EvidenceAllowanceQuery asks whether a submission is exempt from its sender's budget.
type EvidenceAllowanceQuery struct {
	Source     dispute.EvidenceSource
	Submission *message.EvidenceSubmission
	IsExempt   bool
}
