package client

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// TrustedChain is link 0 of a tenant's credential chain, as a client saw it when it enrolled. With it, the client
// refuses every key that another party could spend from. It holds no private key.
type TrustedChain struct {
	Tenant string `json:"tenant"`
	// ClusterID is empty if an early release saved the chain. A client ignores the stored chains of other clusters.
	ClusterID Hex `json:"cluster_id,omitempty"`
	// CertificateKey is that of the client. It selects the chain even if replicas lie about the tenant's name.
	CertificateKey   Hex `json:"certificate_key"`
	FirstSpendingKey Hex `json:"first_spending_key"`
	RecoveryKey      Hex `json:"recovery_key"`
	// Salt hides which keys belong to the tenant.
	Salt Hex `json:"salt"`
	// IsPending is set until the client has seen the end of the enrollment delay.
	IsPending bool `json:"pending,omitempty"`
	// WasActive is set for a chain that is pending again, because a recovery has lost its activation.
	WasActive bool `json:"was_active,omitempty"`
	// StartIndex is the ledger index after which every session pins the chain.
	StartIndex uint64 `json:"start_index"`
	// PolicySequence is that of the latest link with approvers that the host has submitted or confirmed, or 0. A
	// replacement of the spending key does not copy the approvers of an earlier link.
	PolicySequence uint64 `json:"policy_sequence,omitempty"`
	// SignedLinks holds the encodings of the latest links that the host has had signed, which the ledger may lack.
	// The signature field holds the branch of the link's binding, if any. The host enrolls none of their spending keys
	// under a stricter policy.
	SignedLinks []Hex `json:"signed_links,omitempty"`
}

// maxSignedLinkCount limits TrustedChain.SignedLinks.
const maxSignedLinkCount = 16

// addSignedLink does not modify the previous slice, which copies of t share.
func (t *TrustedChain) addSignedLink(encoded Hex) {
	kept := t.SignedLinks[max(len(t.SignedLinks)-maxSignedLinkCount+1, 0):]
	t.SignedLinks = append(slices.Clone(kept), encoded)
}

// mergeLinks adds what other knows of the links of the same chain. A command can wait for hours for an offline
// signature, while others save the chain.
func (t *TrustedChain) mergeLinks(other *TrustedChain) {
	if !t.hasSameOpenings(other) {
		return
	}
	ownLinks := t.SignedLinks
	t.PolicySequence, t.SignedLinks = max(t.PolicySequence, other.PolicySequence), other.SignedLinks
	for _, encoded := range ownLinks {
		if !slices.ContainsFunc(t.SignedLinks, func(known Hex) bool { return bytes.Equal(known, encoded) }) {
			t.addSignedLink(encoded)
		}
	}
}

func (t *TrustedChain) listSignedLinks() (links []protocol.ChainLink) {
	for _, encoded := range t.SignedLinks {
		if link := new(protocol.ChainLink); wire.Decode(encoded, link) == nil {
			links = append(links, *link)
		}
	}
	return links
}

func (t *TrustedChain) getRoot() *protocol.ChainRoot {
	return &protocol.ChainRoot{Tenant: t.Tenant, SpendingKey: []byte(t.FirstSpendingKey),
		RecoveryKey: []byte(t.RecoveryKey)}
}

func (t *TrustedChain) hasSameRoot(other *TrustedChain) bool {
	return t.Tenant == other.Tenant && bytes.Equal(t.FirstSpendingKey, other.FirstSpendingKey) &&
		bytes.Equal(t.RecoveryKey, other.RecoveryKey)
}

func (t *TrustedChain) hasSameOpenings(other *TrustedChain) bool {
	return t.hasSameRoot(other) && bytes.Equal(t.Salt, other.Salt)
}

func (t *TrustedChain) wasSeenActive() bool { return !t.IsPending || t.WasActive }

// matchesCluster is true unless both IDs are known and differ.
func (t *TrustedChain) matchesCluster(clusterID []byte) bool {
	return len(t.ClusterID) == 0 || len(clusterID) == 0 || bytes.Equal(t.ClusterID, clusterID)
}

func (t *TrustedChain) hasSameTenant(other *TrustedChain) bool {
	return t.Tenant == other.Tenant && t.matchesCluster(other.ClusterID)
}

// newOpening omits the chain's later links, which decide only who signs messages.
func (t *TrustedChain) newOpening(vaultID string) *protocol.PinOpening {
	var salt protocol.Digest
	copy(salt[:], t.Salt)
	return &protocol.PinOpening{Salt: protocol.DerivePinSalt(salt, vaultID),
		Chain: protocol.CredentialChain{Root: *t.getRoot()}}
}

// verifyDescriptor checks the pin of a generation of the vault with vaultID.
func (t *TrustedChain) verifyDescriptor(vaultID string, descriptor *protocol.Descriptor) error {
	switch {
	case descriptor.Pin != protocol.Digest{}:
		err := t.newOpening(vaultID).VerifyPin(descriptor.ClusterID, descriptor.Scheme, descriptor.Pin)
		if err != nil && t.IsPending {
			return fmt.Errorf("%w; %w: if you have enrolled other keys since, repeat `keyforge spending-key enroll` with "+
				"them on this host; after a disaster recovery, run `keyforge key reconcile --accept-loss` before and after that",
				err, ErrInactiveChain)
		}
		return err
	case !t.IsPending && descriptor.OpenIndex >= t.StartIndex:
		return fmt.Errorf("its session has no pin, although it follows the enrollment of recovery key %s; if a "+
			"disaster recovery has lost that, run `keyforge key reconcile`", t.RecoveryKey)
	}
	return nil
}

// appendMissingTenants returns a copy of chains with the elements of fallbacks whose tenant has none in it.
func appendMissingTenants(chains, fallbacks []*TrustedChain) []*TrustedChain {
	chains = slices.Clone(chains)
	for _, fallback := range fallbacks {
		if !slices.ContainsFunc(chains, fallback.hasSameTenant) {
			chains = append(chains, fallback)
		}
	}
	return chains
}

// appendDistinctChains returns a copy of chains that includes others. Of two elements for one chain, it prefers one
// that was seen active.
func appendDistinctChains(chains, others []*TrustedChain) []*TrustedChain {
	chains = slices.Clone(chains)
	for _, other := range others {
		if index := slices.IndexFunc(chains, other.hasSameOpenings); index < 0 {
			chains = append(chains, other)
		} else if other.wasSeenActive() && !chains[index].wasSeenActive() {
			chains[index] = other
		}
	}
	return chains
}
