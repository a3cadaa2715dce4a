package operator

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const linkReportInterval = 5 * time.Second

// linkReporter returns the stored links to a restored ledger, whose recovery may not have reached this operator.
// See journal/bugs/lost-link-blocks-confirmed-spending-key.md.
type linkReporter struct {
	node *Node
	// pending holds the links without a message.LinkReceipt.
	pending []message.ReportedLink
	timer   eventloop.Timer
}

// reportAllLinks disregards earlier receipts, which may refer to another branch.
func (r *linkReporter) reportAllLinks() {
	r.pending = nil
	if err := r.node.shares.ScanLinks(func(rootDigest protocol.Digest, link protocol.ChainLink) {
		r.pending = append(r.pending, message.ReportedLink{RootDigest: rootDigest, Link: link})
	}); err != nil {
		r.node.stopOnError(fmt.Errorf("read the links of credential chains: %w", err))
		return
	}
	r.sendReports()
}

func (r *linkReporter) sendReports() {
	eventloop.StopTimer(r.timer)
	for links := range slices.Chunk(r.pending, message.MaxReportedLinkCount) {
		r.node.link.SendToLeader(&message.LinkReport{Links: slices.Clone(links)})
	}
	if len(r.pending) > 0 {
		r.timer = r.node.loop.Schedule(linkReportInterval, r.sendReports)
	}
}

// handleLeaderMessage also repeats the reports after each retained record, which may have activated a link's chain.
func (r *linkReporter) handleLeaderMessage(received message.Message) {
	switch received := received.(type) {
	case *message.RetentionNotice:
		r.sendReports()
	case *message.LinkReceipt:
		r.pending = slices.DeleteFunc(r.pending, func(link message.ReportedLink) bool {
			return slices.Contains(received.RootDigests, link.RootDigest)
		})
	}
}
