package client

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// RequestReview says what an approval of a SignatureRequest allows.
type RequestReview struct {
	// Digest is what each approver signs. It identifies the request.
	Digest    Hex `json:"request_digest"`
	ClusterID Hex `json:"cluster_id"`
	// VaultID is only the claim of the request's author, unless IsVerified is set. PublicKey always identifies the vault.
	VaultID    string    `json:"vault_id"`
	IsVerified bool      `json:"vault_verified"`
	PublicKey  Hex       `json:"public_key"`
	Expiry     time.Time `json:"expiry"`
	// Either Message or Transaction is set.
	Message     *MessageReview     `json:"message,omitempty"`
	Transaction *TransactionReview `json:"transaction,omitempty"`
	// ApprovedBy lists the keys whose valid approvals the request holds.
	ApprovedBy []Hex `json:"approved_by"`
}

// MessageReview describes the signature of a message, which Keyforge does not decode.
type MessageReview struct {
	// Content is the message, or the digest for an ECDSA key.
	Content Hex    `json:"content"`
	Scheme  string `json:"scheme"`
	Path    string `json:"path"`
	// SigningKey is the Signature.PublicKey that will verify the signature.
	SigningKey Hex  `json:"signing_key"`
	Taproot    bool `json:"taproot"`
	// Account is the Ethereum address of an ECDSA SigningKey, or the Solana address of an Ed25519 one.
	Account string `json:"account,omitempty"`
}

// Review decodes the request. The caller must not modify the result.
//
// network decides how Bitcoin addresses are written. The approver chooses it, because a signature is valid on every
// network, and an author who could choose would pass real coins off as test coins.
func (r *SignatureRequest) Review(network string) (*RequestReview, error) {
	plan, err := r.getPlan(network)
	if err != nil {
		return nil, err
	}
	f := r.file
	review := &RequestReview{Digest: plan.digest[:], ClusterID: f.ClusterID[:], VaultID: f.VaultID,
		IsVerified: r.isVerified, PublicKey: f.PublicKey, Expiry: f.Expiry.UTC(), ApprovedBy: []Hex{}}
	for _, approval := range f.Approvals {
		review.ApprovedBy = append(review.ApprovedBy, approval.Key)
	}
	if plan.psbt != nil {
		review.Transaction = plan.psbt.review
		return review, nil
	}
	job := plan.jobs[0]
	path, _ := bip32.ParsePath(f.Path) // buildPlan has parsed it.
	review.Message = &MessageReview{Content: job.message, Scheme: job.key.Scheme, Path: path.String(),
		SigningKey: job.verificationKey, Taproot: f.Taproot}
	signingKey := Key{Curve: job.key.Curve, Scheme: job.key.Scheme, PublicKey: job.verificationKey}
	for _, chain := range []address.Chain{address.Ethereum, address.Solana} {
		if account, err := signingKey.DeriveAddress(string(chain)); err == nil {
			review.Message.Account = account
		}
	}
	return review, nil
}

var printablePattern = regexp.MustCompile(`^[ -~\n]+$`)

// String is for a person. It contains no control character of the request's author.
func (r *RequestReview) String() string {
	var text strings.Builder
	vault := fmt.Sprintf("%+q", r.VaultID)
	if !r.IsVerified {
		vault += " according to the request; without a profile, only the key is certain"
	}
	fmt.Fprintf(&text, "request      %s\nvault        %s\npublic key   %s\nexpires      %s\n", r.Digest, vault,
		r.PublicKey, r.Expiry.Format(time.RFC3339))
	for _, key := range r.ApprovedBy {
		fmt.Fprintf(&text, "approved by  %s\n", key)
	}
	if r.Transaction != nil {
		return text.String() + r.Transaction.String()
	}
	m, label := r.Message, "message"
	fmt.Fprintf(&text, "signing key  %s, at path %s\n", m.SigningKey, m.Path)
	if m.Account != "" {
		fmt.Fprintf(&text, "account      %s\n", m.Account)
	}
	if m.Scheme == ECDSA {
		label = "digest"
	}
	fmt.Fprintf(&text, "%-11s  %s (%d bytes)\n", label, m.Content, len(m.Content))
	if printablePattern.Match(m.Content) {
		fmt.Fprintf(&text, "as text      %+q\n", string(m.Content))
	}
	return text.String()
}
