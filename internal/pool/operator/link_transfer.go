package operator

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/linktransfer"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	linkPageRequestInterval = 500 * time.Millisecond
	// linkPagesPerSecond and maxLinkPageBurst limit the admissions that one replica can have the operator verify.
	linkPagesPerSecond = 50
	maxLinkPageBurst   = 128
)

// linkTransfer gives an operator outside the genesis every link that the pool had attested before its admission. The
// operator creates its first epoch secret only afterwards, so no replica can put it in a committee without those links.
type linkTransfer struct {
	node *Node
	// isComplete is set once the links are durable, and from the start if the operator needs no transfer.
	isComplete bool
	// merger is set only between startTransfer and the last page.
	merger *linktransfer.Merger
	// isStarted stays set during the final sync. replica was asked last.
	isStarted bool
	replica   int
	limiters  [protocol.RefereeCount]*rate.Limiter
}

func newLinkTransfer(n *Node) linkTransfer {
	t := linkTransfer{node: n, isComplete: n.options.SkipLinkTransfer || slices.Contains(n.genesisOperators, n.signingKey)}
	for replica := range t.limiters {
		t.limiters[replica] = rate.NewLimiter(linkPagesPerSecond, maxLinkPageBurst)
	}
	return t
}

// isRequired reports whether the operator must neither create an epoch secret nor sign a page yet.
func (t *linkTransfer) isRequired() bool { return !t.isComplete && len(t.node.epochs.set) == 0 }

// describeProgress returns the reason why the operator is not ready while isRequired holds.
func (t *linkTransfer) describeProgress() error {
	pageCount := 0
	if t.merger != nil {
		pageCount = t.merger.GetPageCount()
	}
	return fmt.Errorf("the first epoch needs the credential links of %d other operators that agree, and %d have sent "+
		"theirs", t.node.options.Genesis.Threshold, pageCount)
}

// startTransfer does nothing after its first call.
func (t *linkTransfer) startTransfer() {
	if genesis := t.node.options.Genesis; !t.isStarted {
		t.isStarted, t.merger = true, linktransfer.NewMerger(t, int(genesis.CommitteeSize), int(genesis.Threshold))
		t.requestPages()
	}
}

// requestPages asks the connected replicas in turn. It merges first, because retention may have stored more links.
func (t *linkTransfer) requestPages() {
	n := t.node
	if t.mergePages(); t.merger == nil || n.hasLeftPool() {
		return
	}
	for range protocol.RefereeCount {
		if t.replica = (t.replica + 1) % protocol.RefereeCount; n.link.IsConnected(t.replica) {
			n.options.Sender.Send(n.options.Genesis.Referees[t.replica].Key,
				&message.LinkPageRequest{Cursor: t.merger.GetCursor()})
			break
		}
	}
	n.loop.Schedule(linkPageRequestInterval, t.requestPages)
}

func (t *linkTransfer) handlePage(replica int, relayed *message.RelayedLinkPage) {
	author, page := relayed.Author.SigningKey, &relayed.Page
	if t.merger != nil && page.Recipient == t.node.signingKey && t.merger.NeedsPage(author, page.Cursor) &&
		t.verifyAdmission(replica, &relayed.Author) &&
		signature.Verify(author, page.ComputeDigest(t.node.options.Genesis.ClusterID), page.Signature) {
		t.merger.AddPage(author, page)
		t.mergePages()
	}
}

func (t *linkTransfer) mergePages() {
	if t.merger == nil {
		return
	}
	if isComplete, err := t.merger.MergePages(); err != nil {
		t.node.stopOnError(fmt.Errorf("merge the link pages: %w", err))
	} else if isComplete {
		t.merger = nil
		t.node.syncer.requestSync(func() {
			t.isComplete = true
			t.node.epochs.reconcileEpochs()
		})
	}
}

// signPage requires the recipient's admission, so that no page is older than that. The admission must also be durable,
// so that every later attestation of this operator makes the client count the recipient.
func (t *linkTransfer) signPage(replica int, query *message.LinkPageQuery) {
	n := t.node
	if t.isRequired() || !n.retention.hasStoredAdmission(&query.Recipient) ||
		!t.verifyAdmission(replica, &query.Recipient) {
		return
	}
	links, err := n.shares.ListHighestLinks(query.Cursor, message.MaxReportedLinkCount)
	if err != nil {
		n.stopOnError(fmt.Errorf("read the links of credential chains: %w", err))
		return
	}
	page := &message.LinkPage{Recipient: query.Recipient.SigningKey, Cursor: query.Cursor, Links: links}
	page.Signature = n.options.Keys.SigningKey.Sign(page.ComputeDigest(n.options.Genesis.ClusterID))
	n.syncer.runAfterRequestedSyncs(func() { n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, page) })
}

// verifyAdmission also returns false while replica exceeds its rate.
func (t *linkTransfer) verifyAdmission(replica int, admission *protocol.Admission) bool {
	return t.limiters[replica].AllowN(eventloop.ConvertLoopTime(t.node.loop.Now()), 1) &&
		t.node.options.Authority.GetAuthority().VerifyHistorical(func(a *protocol.Authority) error {
			return admission.Verify(a)
		}) == nil
}

// ReadSequence implements linktransfer.Store.
func (t *linkTransfer) ReadSequence(rootDigest protocol.Digest) (uint64, error) {
	link, err := t.node.readLink(rootDigest)
	if err != nil {
		return 0, err
	}
	unverified, err := t.node.readUnverifiedLink(rootDigest)
	return max(link.Sequence, unverified.Sequence), err
}

// StoreUnverifiedLink implements linktransfer.Store.
func (t *linkTransfer) StoreUnverifiedLink(rootDigest protocol.Digest, link *protocol.ChainLink) error {
	t.node.updateShares(func(transaction *sharestore.Transaction) error {
		transaction.PutUnverifiedLink(rootDigest, link)
		return nil
	})
	return t.node.failure
}

func (n *Node) readUnverifiedLink(rootDigest protocol.Digest) (protocol.ChainLink, error) {
	link, err := n.shares.GetUnverifiedLink(rootDigest)
	if err != nil {
		n.stopOnError(err)
	}
	return link, err
}
