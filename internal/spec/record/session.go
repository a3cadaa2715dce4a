package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Open starts a session and draws its committee. Vault.PlanOpen supplies Generation and Attempt.
type Open struct {
	VaultHash protocol.Digest
	// Generation is 0 for a new key. Otherwise the session reshares generation Generation-1.
	Generation uint32
	// Attempt is the number of aborted sessions of this generation.
	Attempt uint32
	Curve   group.ID
	// DrawProof is set by ProveDraw.
	DrawProof signature.VRFProof
	// Pin is that of the session's descriptor. The ledger sets it when it applies the record.
	Pin protocol.Digest
	// Scheme is that of the key.
	Scheme protocol.Scheme
}

// Transcode implements wire.Value. It omits Pin and Scheme.
func (o *Open) Transcode(c *wire.Codec) {
	c.Fixed(o.VaultHash[:])
	wire.Uint(c, &o.Generation)
	wire.Uint(c, &o.Attempt)
	wire.Uint(c, &o.Curve)
	c.Fixed(o.DrawProof[:])
}

// GetKeyType returns the curve and the scheme of the session's key.
func (o *Open) GetKeyType() protocol.KeyType {
	return protocol.KeyType{Curve: o.Curve, Scheme: o.Scheme}
}

// DeriveSessionID returns the ID of the session that the record opens.
func (o *Open) DeriveSessionID() protocol.SessionID {
	return protocol.DeriveSessionID(o.VaultHash, o.Generation, o.Attempt)
}

func (o *Open) computeDrawInput(clusterID protocol.ClusterID) []byte {
	sessionID := o.DeriveSessionID()
	input := protocol.ComputeDigest("draw", clusterID[:], sessionID[:])
	return input[:]
}

// ProveDraw sets DrawProof from the other fields.
func (o *Open) ProveDraw(clusterID protocol.ClusterID, vrfKey *signature.PrivateKey) {
	o.DrawProof = vrfKey.ProveAndCacheVRF(o.computeDrawInput(clusterID))
}

// VerifyDraw checks DrawProof. Apply does so only for a reshare, which hands over a live key.
func (o *Open) VerifyDraw(source protocol.AuthoritySource) error {
	authority := source.GetAuthority()
	if !signature.VerifyVRF(authority.VRFKey, o.computeDrawInput(authority.Genesis.ClusterID), o.DrawProof) {
		return fmt.Errorf("the draw proof of session %s is invalid", o.DeriveSessionID())
	}
	return nil
}

// Issue closes a session with a key. The ledger does not verify the key's cryptography itself.
type Issue struct {
	SessionID protocol.SessionID
	Key       protocol.KeyRecord
	// Verifications holds, from protocol version 3, the signatures of the replicas that have verified Key.
	Verifications []protocol.Approval
}

// Transcode implements wire.Value. It omits Verifications.
func (i *Issue) Transcode(c *wire.Codec) {
	c.Fixed(i.SessionID[:])
	i.Key.Transcode(c)
}

// verifiedIssue is the record kind of an Issue with Verifications. It exists only inside Record.Transcode.
type verifiedIssue Issue

// Transcode implements wire.Value.
func (i *verifiedIssue) Transcode(c *wire.Codec) {
	(*Issue)(i).Transcode(c)
	wire.List(c, &i.Verifications, protocol.VerificationQuorum)
	if len(i.Verifications) == 0 {
		c.Fail("a verified issue has no verifications")
	}
}

// Abort closes a session without a key.
type Abort struct {
	SessionID protocol.SessionID
	// Reason is the leader's explanation for clients. It must not contain a vault ID.
	Reason string
	// Headers are the authentic headers that the leader held, in ascending index order.
	Headers []protocol.Header
}

// Transcode implements wire.Value.
func (a *Abort) Transcode(c *wire.Codec) {
	c.Fixed(a.SessionID[:])
	c.String(&a.Reason, MaxAbortReasonSize)
	wire.List(c, &a.Headers, protocol.MaxCommitteeSize)
}

// LateHeader stores the first header of a dealer that the closing record of its session does not list,
// so that a second one proves equivocation.
type LateHeader struct {
	SessionID protocol.SessionID
	Header    protocol.Header
}

// Transcode implements wire.Value.
func (l *LateHeader) Transcode(c *wire.Codec) {
	c.Fixed(l.SessionID[:])
	l.Header.Transcode(c)
}

// Convict ejects the operator that the evidence convicts. Every replica judges the evidence.
type Convict struct {
	Evidence protocol.Evidence
}

// Transcode implements wire.Value.
func (v *Convict) Transcode(c *wire.Codec) { v.Evidence.Transcode(c) }

// ReleaseRecoveryData drops the recovery data of disputed keys whose recipients all confirmed their ordinary shares.
type ReleaseRecoveryData struct {
	// IssueIndices are the ledger indices of the Issue records, in ascending order.
	IssueIndices []uint64
}

// Transcode implements wire.Value.
func (r *ReleaseRecoveryData) Transcode(c *wire.Codec) {
	wire.UintList(c, &r.IssueIndices, MaxBatchSize)
}
