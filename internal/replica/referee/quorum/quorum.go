// Package quorum collects the replicas' signatures of a statement.
package quorum

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// Collector holds the latest signed statement of each replica. The zero value is empty, and a copy is independent.
// S is the content in which the replicas' statements may differ.
type Collector[S any] struct {
	// signed is indexed by signer.
	signed [protocol.RefereeCount]*signedStatement[S]
}

// SignatureCollector is a Collector for statements that their digest describes completely.
type SignatureCollector = Collector[struct{}]

type signedStatement[S any] struct {
	statement S
	digest    protocol.Digest
	approval  protocol.Approval
}

// AddSignature stores statement if approval is a valid signature of digest by a replica's key in authority.
// It reports whether it did.
func (c *Collector[S]) AddSignature(
	authority *protocol.Authority, statement S, digest protocol.Digest, approval protocol.Approval,
) bool {
	if protocol.VerifyApprovals(authority.Referees, 1, digest, []protocol.Approval{approval}) != nil {
		return false
	}
	c.AddOwnSignature(statement, digest, approval)
	return true
}

// AddOwnSignature is AddSignature, without verification, for the local replica.
func (c *Collector[S]) AddOwnSignature(statement S, digest protocol.Digest, approval protocol.Approval) {
	c.signed[approval.Signer] = &signedStatement[S]{statement, digest, approval}
}

// HasSigner reports whether the replica at index signer has a statement.
func (c *Collector[S]) HasSigner(signer uint8) bool {
	return int(signer) < len(c.signed) && c.signed[signer] != nil
}

// ListApprovals returns the signatures of digest, in ascending signer order.
func (c *Collector[S]) ListApprovals(digest protocol.Digest) (approvals []protocol.Approval) {
	for _, signed := range c.signed {
		if signed != nil && signed.digest == digest {
			approvals = append(approvals, signed.approval)
		}
	}
	return approvals
}

// ListStatements returns all statements, in ascending signer order.
func (c *Collector[S]) ListStatements() (statements []S) {
	for _, signed := range c.signed {
		if signed != nil {
			statements = append(statements, signed.statement)
		}
	}
	return statements
}
