package cli

import (
	"context"
	"errors"
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

var errStaleProposal = errors.New("the administrators have changed since this proposal was written; write a new one")

// checkAdmissions refuses the unsubmitted admissions of a stale proposal. Their signatures cover no authority, so the
// referee cannot.
func (c *adminInvocation) checkAdmissions(ctx context.Context, proposal *administration.Proposal) error {
	var names []string
	for _, change := range proposal.Changes {
		if name := change.GetAdmittedName(); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	status, err := c.getCurrentStatus(ctx)
	if err != nil {
		return command.WithExitStatus(command.ExitUnavailable, err)
	}
	isUnsubmitted := func(name string) bool {
		return !slices.ContainsFunc(status.GetOperators(),
			func(operator *keyforgev1.OperatorStatus) bool { return operator.GetName() == name })
	}
	if proposal.IsStale(c.getAuthority()) && slices.ContainsFunc(names, isUnsubmitted) {
		return errStaleProposal
	}
	return nil
}
