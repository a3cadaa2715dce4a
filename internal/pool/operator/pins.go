package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (n *Node) readLink(rootDigest protocol.Digest) (protocol.ChainLink, error) {
	link, err := n.shares.GetLink(rootDigest)
	if err != nil {
		n.stopOnError(err)
	}
	return link, err
}

func (n *Node) wasApproverRemoved(rootDigest protocol.Digest, key protocol.SpendingKey) (bool, error) {
	isRemoved, err := n.shares.WasApproverRemoved(rootDigest, key)
	if err != nil {
		n.stopOnError(err)
	}
	return isRemoved, err
}

func (n *Node) storeLink(rootDigest protocol.Digest, link *protocol.ChainLink) error {
	isStored := n.updateShares(func(t *sharestore.Transaction) error { return t.PutLink(rootDigest, link) })
	if isStored {
		n.syncer.syncNow()
	}
	return n.failure
}

// linkOrderKey holds the protocol version from which the operator orders the copied links by time.
const linkOrderKey = "Retention/link-order"

type linkOrderRow struct{ version protocol.Version }

func (r *linkOrderRow) Transcode(c *wire.Codec) { wire.Uint(c, &r.version) }

// ordersLinksByTime is false while the operator may still copy records of protocol version 6, whose links can be in any
// order of time. Replicas can withhold the selection of version 7, so the operator's first attestation ends that too.
func (n *Node) ordersLinksByTime() bool {
	if n.options.Genesis.ProtocolVersion >= protocol.Version7 {
		return true
	}
	exists, err := n.readRow(linkOrderKey, new(linkOrderRow))
	if err != nil {
		n.stopOnError(err)
	}
	return exists || err != nil
}

// enableLinkTimeOrder reports whether the node can continue.
func (n *Node) enableLinkTimeOrder() bool {
	return n.ordersLinksByTime() || n.writeRow(linkOrderKey, &linkOrderRow{protocol.Version7})
}

// rememberChain makes the operator refuse the spending keys that chain has replaced. It ignores an older chain.
func (n *Node) rememberChain(chain *protocol.CredentialChain) {
	policy := n.newSpendingPolicy()
	policy.IgnoresLinkTimes = !n.ordersLinksByTime()
	if err := policy.RememberChain(chain); err != nil {
		n.logger.Debug("ignored a credential chain", "error", err)
	}
}

// attestLink signs the highest stored link of a chain, once no power loss can make the operator forget it. It is
// silent if the query omits an admitted operator, which the client would then not count, and for a false link 0.
func (n *Node) attestLink(replica signature.PublicKey, query *message.LinkQuery) {
	link, err := n.readLink(query.RootDigest)
	if err != nil || link.Sequence == 0 || link.Sequence < query.Sequence || !n.isPoolComplete(query) ||
		n.hasFalseRoot(query.RootDigest) || !n.enableLinkTimeOrder() {
		return
	}
	digest := link.ComputeAttestationDigest(query.RootDigest, query.NonceRoot, query.PoolDigest)
	attestation := &message.LinkAttestation{NonceRoot: query.NonceRoot, Signature: n.options.Keys.SigningKey.Sign(digest)}
	n.syncer.runAfterRequestedSyncs(func() { n.options.Sender.Send(replica, attestation) })
}

// readPin returns the pin that governs share, or zero.
func (n *Node) readPin(share *Share) (protocol.Digest, error) {
	pin, err := n.shares.GetPin(share.Entry)
	if err != nil {
		n.stopOnError(err)
	}
	return pin, err
}

// releaseToReshare returns the value of share, or nil if reshare drops or changes its pin. If reshare pins the key,
// that governs share from now on: replicas that withhold the outcome must not keep this generation unpinned.
func (n *Node) releaseToReshare(share *Share, reshare *protocol.Session) group.Scalar {
	pin, err := n.readPin(share)
	switch {
	case err != nil:
		return nil
	case pin == reshare.Pin:
		return share.Value
	case pin != protocol.Digest{}:
		n.logger.Warn("refused a reshare that does not keep the key's pin", "public_key", wire.Hex(share.PublicKey),
			"session", reshare.SessionID)
		return nil
	}
	isPinned := n.updateShares(func(t *sharestore.Transaction) error {
		return t.PinEarlierGenerations(share.PublicKey, reshare.Descriptor)
	})
	if !isPinned {
		return nil
	}
	return share.Value
}
