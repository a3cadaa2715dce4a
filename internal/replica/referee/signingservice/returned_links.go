package signingservice

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// linkCollector records the links that a recovery has lost. The recovery key has signed each, so one operator suffices.
type linkCollector struct {
	*Context
	// chains caches the ledger's credential chains by root digest. It is nil after a change.
	chains map[protocol.Digest]*protocol.CredentialChain
}

// StartLinkCollector makes the leader record the links of credential chains that operators return.
func StartLinkCollector(c *Context) {
	collector := &linkCollector{Context: c}
	machine.HandleEvent(c, func(event machine.Committed) {
		if changesEnrollment(event) {
			collector.chains = nil
		}
	})
	machine.HandleMessage(c, machine.RoleOperator, collector.handleReport)
}

func changesEnrollment(event machine.Committed) bool {
	return slices.ContainsFunc(event.Results, func(result state.Result) bool { return result.ChangesEnrollment })
}

func (c *linkCollector) loadChains() error {
	if c.chains != nil {
		return nil
	}
	enrollments, err := c.GetView().ListEnrollments()
	if err != nil {
		return err
	}
	c.chains = make(map[protocol.Digest]*protocol.CredentialChain)
	for _, enrollment := range enrollments {
		if chain := enrollment.Chain; chain != nil {
			c.chains[chain.Root.ComputeDigest(c.Genesis.ClusterID)] = chain
		}
	}
	return nil
}

// handleReport proposes at most one link, which bounds its cost. The operator repeats the other missing links, and
// those of chains that the ledger lacks, because their tenants may enroll the same keys again.
func (c *linkCollector) handleReport(from machine.Peer, report *message.LinkReport) {
	if err := c.loadChains(); err != nil {
		c.ReportFailure(err)
		return
	}
	receipt, hasProposal := new(message.LinkReceipt), false
	for _, reported := range report.Links {
		switch chain := c.chains[reported.RootDigest]; {
		case chain == nil:
		case reported.Link.Sequence <= chain.GetHighestLink().Sequence:
			receipt.RootDigests = append(receipt.RootDigests, reported.RootDigest)
		case !hasProposal:
			hasProposal = true
			c.proposeLink(from, chain.Root, reported)
		}
	}
	if len(receipt.RootDigests) > 0 {
		c.Send(from.Key, receipt)
	}
}

func (c *linkCollector) proposeLink(from machine.Peer, root protocol.ChainRoot, reported message.ReportedLink) {
	command := c.NewCommand(&record.ExtendChain{Chain: protocol.CredentialChain{Root: root, Latest: &reported.Link},
		IsReturned: true})
	c.CheckAndPropose(command, func(index uint64, err error) {
		if err == nil {
			c.Logger.Warn("reinstated a lost replacement of a spending key", "tenant", root.Tenant, "ledger_index", index)
		}
		if err == nil || errors.Is(err, state.ErrInvalid) {
			c.Send(from.Key, &message.LinkReceipt{RootDigests: []protocol.Digest{reported.RootDigest}})
		}
	})
}
