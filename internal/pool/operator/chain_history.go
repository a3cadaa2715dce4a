package operator

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The operator notes two facts about each credential chain that its highest link does not show: which link 0 the tenant
// has enrolled, and which approvers it has removed. Replicas that are compromised later can change neither.

// chainHistoryKey holds the retentionProgress up to which those facts are noted. Release 0.5.0 does not advance it.
const chainHistoryKey = "Retention/chain-history"

// loadChainHistory makes the operator copy the records again that an earlier release has copied.
func (r *retention) loadChainHistory() error {
	var noted retentionProgress
	_, err := r.node.readRow(chainHistoryKey, &noted)
	if noted.restartTerm != r.restartTerm {
		noted.nextIndex = 0
	}
	r.nextIndex = min(r.nextIndex, noted.nextIndex)
	return err
}

// rootRow is a link 0. It lapses at a last resort, after which a tenant may enroll its recovery key again.
type rootRow struct {
	root        protocol.ChainRoot
	restartTerm uint64
}

func (r *rootRow) Transcode(c *wire.Codec) {
	r.root.Transcode(c)
	wire.Uint(c, &r.restartTerm)
}

func buildPendingRootKey(id record.EnrollmentID) string {
	return fmt.Sprintf("Retention/pending-root/%d/%s", id.Sequence, id.Tenant)
}

func buildEnrolledRootKey(root *protocol.ChainRoot) string {
	return fmt.Sprintf("Retention/enrolled-root/%x/%s", root.RecoveryKey, root.Tenant)
}

// buildLinkRootKey returns the key of the root of a stored link.
func buildLinkRootKey(rootDigest protocol.Digest) string {
	return fmt.Sprintf("Retention/link-root/%x", rootDigest[:])
}

// readRoot returns nil unless the row with key was written after the latest last resort.
func (n *Node) readRoot(key string) *protocol.ChainRoot {
	var row rootRow
	exists, err := n.readRow(key, &row)
	if err != nil {
		n.stopOnError(err)
	}
	if !exists || row.restartTerm != n.retention.restartTerm {
		return nil
	}
	return &row.root
}

// storeFirstRoot does nothing if readRoot finds a root with key.
func (n *Node) storeFirstRoot(key string, root *protocol.ChainRoot) {
	if n.readRoot(key) == nil {
		n.writeRow(key, &rootRow{*root, n.retention.restartTerm})
	}
}

// noteEnrollment does nothing unless body starts a credential chain, or ends the delay of one.
func (n *Node) noteEnrollment(body record.Body) {
	var enrolled *protocol.ChainRoot
	switch body := body.(type) {
	case *record.Enroll:
		if len(body.RecoveryKey) == 0 {
			return
		}
		enrolled = &protocol.ChainRoot{Tenant: body.ID.Tenant, SpendingKey: body.Credential.Key,
			RecoveryKey: body.RecoveryKey}
		if body.IsDelayed {
			n.storeFirstRoot(buildPendingRootKey(body.ID), enrolled)
			return
		}
	case *record.AdvanceEnrollment:
		if body.DelayStart != 0 {
			enrolled = n.readRoot(buildPendingRootKey(body.ID))
		}
	}
	if enrolled != nil {
		n.storeFirstRoot(buildEnrolledRootKey(enrolled), enrolled)
	}
}

// hasFalseRoot reports whether the tenant of a stored link has enrolled its recovery key with another spending key.
func (n *Node) hasFalseRoot(rootDigest protocol.Digest) bool {
	var claimed protocol.ChainRoot
	exists, err := n.readRow(buildLinkRootKey(rootDigest), &claimed)
	if err != nil {
		n.stopOnError(err)
	}
	if !exists || n.recoveries.lossTerm > n.retention.restartTerm { // The notes have lapsed before the reset.
		return false
	}
	enrolled := n.readRoot(buildEnrolledRootKey(&claimed))
	return enrolled != nil && !bytes.Equal(enrolled.SpendingKey, claimed.SpendingKey)
}

// noteRemovedApprovers compares a link that replica has sent with the last one from each replica. The stored highest
// link does not suffice, because the operator may have it before the earlier ones.
func (n *Node) noteRemovedApprovers(replica int, chain *protocol.CredentialChain) {
	rootDigest, link := chain.Root.ComputeDigest(n.options.Genesis.ClusterID), chain.GetHighestLink()
	buildKey := func(replica int) string { return fmt.Sprintf("Retention/copied-link/%x/%d", rootDigest[:], replica) }
	var removedKeys []protocol.SpendingKey
	for sender := range protocol.RefereeCount {
		var previous protocol.ChainLink
		if _, err := n.readRow(buildKey(sender), &previous); err != nil {
			n.stopOnError(err)
			return
		}
		if previous.Sequence < link.Sequence {
			removedKeys = append(removedKeys, previous.Policy.ListRemovedKeys(link.Policy)...)
		}
	}
	if len(removedKeys) > 0 && !n.updateShares(func(t *sharestore.Transaction) error {
		t.PutRemovedApprovers(rootDigest, removedKeys)
		return nil
	}) {
		return
	}
	if link.Policy != nil {
		n.writeRow(buildKey(replica), &link)
	}
}
