package client

import (
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// offlineLifetime is the time in which a person carries a request to an offline machine, and its signature back.
	offlineLifetime = protocol.MaxExportLifetime / 2
	// maxClockLag is how far the clock of a machine that signs may be behind that of the request's author.
	maxClockLag = 5 * time.Minute
)

// OfflineSigner stands for a recovery key on a machine without a network. It is a crypto.Signer only for the methods
// that take a recovery key.
type OfflineSigner struct {
	PublicKey crypto.PublicKey
	// RequestSignature returns the result of ParseRecoveryRequest(request) and SignRequest on that machine.
	RequestSignature func(request string) (Hex, error)
}

// Public implements crypto.Signer.
func (s *OfflineSigner) Public() crypto.PublicKey { return s.PublicKey }

// Sign implements crypto.Signer. It fails, because the key's holder could not tell what a digest authorizes.
func (*OfflineSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.New("an offline signer signs only for ReplaceSpendingKey, EnrollApprovers, GrantExport, " +
		"CloseKeyWithSigner and AcceptLoss")
}

// computeExpiry returns the time after lifetime, or after offlineLifetime for an offline signer.
func computeExpiry(signer crypto.Signer, lifetime time.Duration) record.Timestamp {
	if _, isOffline := signer.(*OfflineSigner); isOffline {
		lifetime = offlineLifetime
	}
	return record.NewTimestamp(time.Now().Add(lifetime))
}

// statement is something that a recovery key signs.
type statement interface {
	wire.Value
	ComputeDigest(protocol.ClusterID) protocol.Digest
	describeEffect() string
}

type (
	exportStatement  struct{ protocol.Authorization }
	closingStatement struct{ record.RequestClosing }
)

var statementKinds = wire.NewUnion(map[uint8]statement{
	1: (*linkStatement)(nil),
	2: (*exportStatement)(nil),
	3: (*closingStatement)(nil),
	4: (*resumptionStatement)(nil),
})

func (s *exportStatement) Transcode(c *wire.Codec) {
	s.Authorization.Transcode(c)
	if s.Purpose != protocol.PurposeExport {
		c.Fail("the authorization has purpose %d, expected an export", s.Purpose)
	}
}

func (s *exportStatement) describeEffect() string {
	return fmt.Sprintf("let the holders of key %x export their shares until %s", s.PublicKey, record.Timestamp(s.Expiry))
}

func (s *closingStatement) Transcode(c *wire.Codec) {
	s.RequestClosing.Transcode(c)
	if s.IsReopening {
		c.Fail("the request reopens a vault, which needs no recovery key")
	}
}

func (s *closingStatement) describeEffect() string {
	return fmt.Sprintf("close the vault of key %x permanently, if the delay starts before %s", s.PublicKey, s.Expiry)
}

// RecoveryRequest is what an OfflineSigner passes to the machine with the recovery key.
type RecoveryRequest struct {
	clusterID protocol.ClusterID
	signer    protocol.SpendingKey
	statement statement
}

type encodedRequest RecoveryRequest

func (r *encodedRequest) Transcode(c *wire.Codec) {
	c.Fixed(r.clusterID[:])
	r.signer.Transcode(c)
	statementKinds.Transcode(c, &r.statement)
}

// ParseRecoveryRequest decodes the argument of OfflineSigner.RequestSignature. It needs no network.
func ParseRecoveryRequest(text string) (*RecoveryRequest, error) {
	request := new(RecoveryRequest)
	encoded, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	if err := cmp.Or(err, wire.Decode(encoded, (*encodedRequest)(request))); err != nil {
		return nil, newArgumentError(fmt.Errorf("the request is not one for a recovery key: %w", err))
	}
	if link, isLink := request.statement.(*linkStatement); isLink {
		link.limitSequence()
		if err := cmp.Or(link.checkSequence(request.clusterID),
			link.Link.CheckKeyReuse(link.Chain.ListLinks()...),
			link.Link.CheckPolicyEpoch(new(link.Chain.GetHighestLink()))); err != nil {
			return nil, newArgumentError(err)
		}
	}
	if err := checkStatementExpiry(request.statement); err != nil {
		return nil, newArgumentError(err)
	}
	return request, nil
}

// checkStatementExpiry keeps a compromised host from obtaining an export or a closing that it can use much later.
func checkStatementExpiry(s statement) error {
	var expiry record.Timestamp
	switch s := s.(type) {
	case *exportStatement:
		expiry = record.Timestamp(s.Expiry)
	case *closingStatement:
		expiry = s.Expiry
	}
	if now := time.Now(); expiry > record.NewTimestamp(now.Add(protocol.MaxExportLifetime)) {
		return fmt.Errorf("the request expires at %s, expected within %v; set this machine's clock if it is not %s now, "+
			"and otherwise distrust the host that sent the request", expiry, protocol.MaxExportLifetime,
			now.UTC().Format(time.RFC3339))
	}
	return nil
}

// String says what a signature of the request allows. Read it first: the machine that sent it may be compromised.
func (r *RecoveryRequest) String() string {
	return fmt.Sprintf("in cluster %s, %s", r.clusterID, r.statement.describeEffect())
}

// GetSigningDelay returns how long SignRequest waits, at most five minutes. A link that is signed before its own time
// could be withheld, and would outrank the replacements until that time.
func (r *RecoveryRequest) GetSigningDelay() time.Duration {
	link, isLink := r.statement.(*linkStatement)
	if !isLink || link.Link.Sequence <= link.computeSequence(time.Now()) {
		return 0
	}
	// A correct host dates a link up to one second ahead.
	return max(time.Until(time.Unix(int64(link.Link.GetTime())-1, 0)), 0)
}

// SignRequest returns the signature of recoveryKey, after GetSigningDelay. From protocol version 7, the result for a
// replacement holds two signatures.
func (r *RecoveryRequest) SignRequest(recoveryKey crypto.Signer) (Hex, error) {
	time.Sleep(r.GetSigningDelay())
	signed, err := protocol.NewSpendingSignature(recoveryKey, r.statement.ComputeDigest(r.clusterID))
	if err == nil && string(signed.Key) != string(r.signer) {
		return nil, newArgumentError(fmt.Errorf("the request is for recovery key %x, not %x", r.signer, signed.Key))
	}
	if link, isLink := r.statement.(*linkStatement); isLink && err == nil && link.Branch != nil {
		bound, err := link.bindLink(recoveryKey, r.clusterID, signed)
		if err != nil {
			return nil, err
		}
		return wire.Encode(bound), nil
	}
	return signed.Value, err
}

// requestSignature returns the offline machine's unverified answer, as the value of a signature.
func (s *OfflineSigner) requestSignature(
	clusterID protocol.ClusterID, requested statement,
) (signed protocol.SpendingSignature, err error) {
	if signed.Key, err = protocol.NewSpendingKey(s.PublicKey); err != nil {
		return signed, newArgumentError(err)
	}
	signed.Value, err = s.RequestSignature(
		hex.EncodeToString(wire.Encode(&encodedRequest{clusterID, signed.Key, requested})))
	return signed, err
}

// signStatement returns the verified signature of recoveryKey.
func (c *Client) signStatement(
	ctx context.Context, recoveryKey crypto.Signer, s statement,
) (signed protocol.SpendingSignature, err error) {
	digest := s.ComputeDigest(c.getClusterID())
	offline, isOffline := recoveryKey.(*OfflineSigner)
	if !isOffline {
		return protocol.NewSpendingSignature(bindSigner(ctx, recoveryKey), digest)
	}
	if signed, err = offline.requestSignature(c.getClusterID(), s); err != nil {
		return signed, err
	}
	return signed, signed.VerifyDigest(digest)
}
