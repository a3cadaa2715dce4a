package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// saveSignedLink precedes the submission of link, because a replica can keep it, whatever it answers.
func (c *Client) saveSignedLink(trusted *TrustedChain, status *SpendingKeyStatus, link signedLink) {
	if link.Signature = nil; link.binding != nil {
		link.Signature, _ = hex.DecodeString(status.GetBindingBranch()) // signLink has decoded it.
	}
	trusted.addSignedLink(wire.Encode(&link.ChainLink))
	logUnsavedChain(c.chains.saveChain(new(*trusted)))
}

// activateLink submits link, which replaces that with predecessorSequence, and waits for the operators' attestations.
func (c *Client) activateLink(
	ctx context.Context, trusted *TrustedChain, predecessorSequence uint64, link signedLink,
) (*SpendingKeyStatus, error) {
	if err := c.commitLink(ctx, predecessorSequence, link); err != nil {
		return nil, err
	}
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return nil, err
	}
	if status.GetLinkSequence() > predecessorSequence && showsLink(status, &link.ChainLink) {
		return c.confirmActiveLink(ctx, trusted, status)
	}
	if status.GetLinkSequence() >= link.Sequence {
		return nil, newSupersededLinkError(status)
	}
	return nil, newVerificationError("a replica confirmed the new spending key, but two others show key %s",
		status.GetActiveKey())
}

// commitLink submits link, and returns nil if its key and policy are in the ledger. The referee withholds a refusal
// during an outage of the witnesses, so any other error says whether the link can be relied on.
func (c *Client) commitLink(ctx context.Context, predecessorSequence uint64, link signedLink) error {
	submitContext, cancel := context.WithCancelCause(ctx)
	isCommitted := make(chan bool, 1)
	go func() { isCommitted <- c.waitForCommittedLink(submitContext, predecessorSequence, link, cancel) }()
	_, submitErr := c.submitLink(submitContext, link)
	cancel(nil)
	switch wasSeen, cause := <-isCommitted, context.Cause(submitContext); {
	case submitErr == nil:
		return nil
	case errors.Is(cause, ErrConflict):
		return cause
	case !wasSeen && getContextError(ctx) != nil:
		return fmt.Errorf("%w; no two replicas have shown the link of this request, so repeat it now", submitErr)
	case !errors.Is(submitErr, ErrConflict):
		return submitErr
	}
	// An earlier attempt or a concurrent call may have committed the same key and policy.
	switch status, err := c.readLinkDuringOutage(ctx); {
	case err != nil:
		return fmt.Errorf("%w; a replica has refused this request (%s), so repeat it now", err, submitErr.Error())
	case status.GetLinkSequence() <= predecessorSequence:
		return submitErr
	case !showsLink(status, &link.ChainLink):
		return newSupersededLinkError(status)
	}
	return nil
}

// waitForCommittedLink polls until two replicas show the key and the policy of link, or until ctx ends. It calls
// abort if they show another link that excludes this one.
func (c *Client) waitForCommittedLink(
	ctx context.Context, predecessorSequence uint64, link signedLink, abort context.CancelCauseFunc,
) bool {
	for interval := computeCertifiedTimeout(ctx); eventloop.SleepUnlessDone(ctx, interval); {
		switch status, err := c.readUncertifiedLink(ctx); {
		case err != nil || status.GetLinkSequence() <= predecessorSequence:
		case showsLink(status, &link.ChainLink):
			return true
		case link.binding != nil || status.GetLinkSequence() >= link.Sequence:
			abort(newSupersededLinkError(status))
		}
	}
	return false
}

// checkBinding fails if the link in status is one whose binding this host has had signed, and the ledger has none.
func (t *TrustedChain) checkBinding(status *SpendingKeyStatus) error {
	if status.GetHasBinding() || status.GetBindingBranch() == "" {
		return nil
	}
	active := convertHighestLink(status)
	for _, signed := range t.listSignedLinks() {
		if hex.EncodeToString(signed.Signature) == status.GetBindingBranch() && signed.HasSameStatement(&active) {
			return newVerificationError("the spending key is replaced, but a replica has omitted the binding that voids "+
				"withheld links; tell the administrators, and then replace key %s once more", status.GetActiveKey())
		}
	}
	return nil
}
