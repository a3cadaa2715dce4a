// Package control is the local interface of a running operator daemon: JSON over HTTP on a unix
// socket in its data directory, which only the daemon's user can open.
package control

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Errors that keep their identity across the socket.
var (
	// ErrNotFound means that a key does not exist, that the operator is not in its current committee, or that its
	// share was erased with a retired epoch.
	ErrNotFound = errors.New("share not found")
	// ErrUnavailable means that the request needs the referee, or a running recovery, and may succeed later.
	ErrUnavailable = errors.New("temporarily unavailable")
)

// ErrNotRunning means that no daemon listens on the control socket.
var ErrNotRunning = errors.New("the operator daemon is not running")

// MaxPublicKeySize is the size of the longest public key in bytes.
const MaxPublicKeySize = 33

// Service is the daemon's side of the interface. Its methods are called concurrently.
type Service interface {
	// GetStatus returns connectivity and share health.
	GetStatus(ctx context.Context) (*Status, error)
	// ExportShare returns the share of a key, and fetches the key's record if it is not stored yet.
	// With the tenant's grant, a pinned key needs no referee. grant may be nil.
	ExportShare(ctx context.Context, publicKey []byte, grant *protocol.Grant) (*Share, error)
	// ListShares calls visit for each stored share, without its secret, in the order of public keys, until visit fails.
	ListShares(ctx context.Context, visit func(Share) error) error
	// RotateEpoch registers a new epoch and returns the status once the referee has committed it.
	RotateEpoch(ctx context.Context) (*Status, error)
	// ReplayOutcomes starts reading the outcome stream from its beginning.
	ReplayOutcomes(ctx context.Context) (*Status, error)
	// ResetCheckpoint makes a halted operator follow a ledger that lacks its pinned checkpoint.
	ResetCheckpoint(ctx context.Context) (*Status, error)
}

// Hex is a byte string that is hexadecimal in JSON.
type Hex = wire.Hex

// ParsePublicKey decodes a hexadecimal RFC 9591 public key of either curve. It checks only the length.
func ParsePublicKey(text string) ([]byte, error) {
	publicKey, err := hex.DecodeString(text)
	if err != nil || len(publicKey) < MaxPublicKeySize-1 || len(publicKey) > MaxPublicKeySize {
		return nil, fmt.Errorf("public key %.80q is invalid: expected 64 (ed25519) or 66 (secp256k1) hexadecimal digits",
			text)
	}
	return publicKey, nil
}

// Share is an operator's secret share of one key. Only its JSON encoding contains the secret.
type Share struct {
	PublicKey Hex      `json:"public_key"`
	Curve     group.ID `json:"curve"`
	// Generation is 0 for the issued key, and grows by one with each reshare.
	Generation uint32 `json:"generation"`
	// LedgerIndex is that of the record from which the share was derived.
	LedgerIndex uint64 `json:"ledger_index"`
	// TranscriptDigest distinguishes the sharings of a disputed reshare if LedgerIndex is 0.
	TranscriptDigest Hex `json:"transcript_digest,omitempty"`
	// Pin is that of a pinned generation. With it, the tenant can confirm the vault of the key without the referee.
	Pin protocol.Digest `json:"pin,omitzero"`
	// Index is the evaluation point, from 1 to the committee size.
	Index int `json:"index"`
	// Share is the scalar in its RFC 9591 encoding.
	Share Hex `json:"share,omitempty"`
	// PublicShare replaces Share in a listing. It is the wire encoding of the share times the generator.
	PublicShare Hex `json:"public_share,omitempty"`
	// Unconfirmed is set by an export unless two replicas have answered and Generation is the current one.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// OtherGenerations lists the operator's shares of other generations and transcripts that a restored ledger lacks.
	OtherGenerations []Share `json:"other_generations,omitempty"`
}

// Format implements fmt.Formatter without the secret.
func (s Share) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "share %d of key %x, generation %d", s.Index, []byte(s.PublicKey), s.Generation)
}

// LogValue implements slog.LogValuer without the secret.
func (s Share) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(s)) }

// Link is the state of the connection to one referee replica or coordinator.
type Link struct {
	Name      string `json:"name"`
	Connected bool   `json:"connected"`
	// Error is the latest cause of having no connection.
	Error string `json:"error,omitempty"`
}

// WitnessStatus describes the witness store.
type WitnessStatus struct {
	// Term is that of the latest fence, recovery or segment. HeadSize is the largest ledger size stored in it, or 0.
	Term     uint64 `json:"term"`
	HeadSize uint64 `json:"head_size"`
	// FirstPosition is where the store's coverage starts. It is nil until three replicas have responded.
	FirstPosition *segment.Position `json:"first_position,omitempty"`
	SizeBytes     int64             `json:"size_bytes"`
	// Error is the cause while the store cannot be read or written.
	Error string `json:"error,omitempty"`
}

// Status is a snapshot of an operator daemon.
type Status struct {
	Name       string `json:"name"`
	SigningKey string `json:"signing_key"`
	// Membership is "active", "retiring", "retired" or "ejected", or "unknown" until the referee has answered.
	Membership string `json:"membership"`
	Ready      bool   `json:"ready"`
	// Reason says why the operator is not ready.
	Reason string `json:"reason,omitempty"`
	// KeyFileNeeded is false once FinalErasureCertified is set, and the daemon holds no secret or irreplaceable share.
	KeyFileNeeded bool `json:"key_file_needed"`
	// FinalErasureCertified is set once four replicas have certified that the operator has left the pool, and that a
	// recorded backup covers the reshares of all its epochs. Daemons of earlier releases never set it.
	FinalErasureCertified bool `json:"final_erasure_certified"`
	// HasUnrecordedShares is set if the data directory holds shares of keys or reshares that a recovery has lost. No
	// action of the operator's owner clears it, so it is not among Warnings, which raise an alert.
	HasUnrecordedShares bool `json:"has_unrecorded_shares,omitempty"`
	// Warnings describe conditions that need a person, each with the next step.
	Warnings           []string `json:"warnings,omitempty"`
	MaxProtocolVersion int      `json:"max_protocol_version"`
	// NeedsReset is set while the operator has halted at a recovery with a loss.
	NeedsReset bool          `json:"needs_reset,omitempty"`
	Witness    WitnessStatus `json:"witness"`
	// Forks holds the proofs of conflicting certified checkpoints, resolved or not.
	Forks []record.Fork `json:"forks,omitempty"`

	// Leader is the name of the referee leader, if one is known and connected.
	Leader       string `json:"leader,omitempty"`
	Referees     []Link `json:"referees"`
	Coordinators []Link `json:"coordinators"`

	// CurrentEpoch is the epoch that new sessions name, or 0 before the first registration.
	CurrentEpoch uint32 `json:"current_epoch"`
	// StoredEpochs lists the epochs whose secrets are in the key file.
	StoredEpochs []uint32 `json:"stored_epochs"`
	// MissingEpochs lists the epochs that the ledger still uses and the key file lacks.
	MissingEpochs []uint32 `json:"missing_epochs,omitempty"`

	// LedgerIndex is the index through which outcomes have been processed.
	LedgerIndex uint64 `json:"ledger_index"`
	// CaughtUp is true if a replica is connected and has no further outcomes for this operator.
	CaughtUp bool `json:"caught_up"`
	// ShareCount is the number of stored shares.
	ShareCount uint64 `json:"share_count"`
	// RecoveringShareCount is the number of shares that wait for decryption from a justification.
	RecoveringShareCount uint64 `json:"recovering_share_count"`
	// LostShareCount is the number of current keys whose share cannot be derived from the key file.
	LostShareCount uint64 `json:"lost_share_count"`
	// OpenSessionCount is the number of sessions whose outcome has not arrived.
	OpenSessionCount int `json:"open_session_count"`
	// PendingEvidenceCount is the number of culprits whose verdict the referee has not committed yet.
	PendingEvidenceCount int `json:"pending_evidence_count"`
}
