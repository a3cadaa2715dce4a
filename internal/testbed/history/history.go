// Package history records what clients sent and received, and checks that it is linearizable.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"
	"time"
)

// Vault identifies a vault.
type Vault struct {
	Tenant  string `json:"tenant"`
	VaultID string `json:"vault_id"`
}

func (v Vault) String() string { return v.Tenant + "/" + v.VaultID }

// Key is a key as a client received it. Points are hexadecimal, in RFC 9591 encodings.
type Key struct {
	Vault
	Curve       string   `json:"curve"`
	PublicKey   string   `json:"public_key"`
	Threshold   int      `json:"threshold"`
	Committee   []string `json:"committee"`
	Qualified   []int    `json:"qualified"`
	Commitments []string `json:"commitments"`
	LedgerIndex uint64   `json:"ledger_index"`
	SessionID   string   `json:"session_id"`
}

// ComputeFingerprint returns a hash of every field.
func (k *Key) ComputeFingerprint() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %d %s %d %s %d %q", k.Tenant, k.VaultID, k.Curve, k.PublicKey,
		k.Threshold, k.Committee, k.Qualified, k.Commitments, k.LedgerIndex, k.SessionID))
	return hex.EncodeToString(digest[:12])
}

// Verdict is a verdict as a client received it.
type Verdict struct {
	LedgerIndex uint64 `json:"ledger_index"`
	Operator    string `json:"operator"`
	Offense     string `json:"offense"`
	SessionID   string `json:"session_id"`
}

// Kind is the type of an operation.
type Kind string

// The kinds of operation.
const (
	CreateKey    Kind = "create-key"
	GetKey       Kind = "get-key"
	ListVerdicts Kind = "list-verdicts"
)

// Operation is one call of a client, including its retries. Times are relative to the start of the load.
type Operation struct {
	Kind  Kind  `json:"kind"`
	Vault Vault `json:"vault,omitzero"`
	// Curve is the curve that a create requested.
	Curve  string        `json:"curve,omitempty"`
	Call   time.Duration `json:"call_ns"`
	Return time.Duration `json:"return_ns"`
	// Error is set if the outcome is unknown. A create may then still take effect later.
	Error string `json:"error,omitempty"`
	// IsResponseInvalid is set with Error if the SDK refused a response that failed verification.
	IsResponseInvalid bool `json:"response_invalid,omitempty"`
	// Fingerprint identifies the returned key. It is empty if the vault has none.
	Fingerprint string `json:"fingerprint,omitempty"`
	// LedgerIndex is that of the returned key.
	LedgerIndex uint64 `json:"ledger_index,omitempty"`
	// Verdicts is the complete list that was returned.
	Verdicts []Verdict `json:"verdicts,omitempty"`
}

// SetKey records key as the result of the operation.
func (o *Operation) SetKey(key *Key) {
	o.Fingerprint, o.LedgerIndex = key.ComputeFingerprint(), key.LedgerIndex
}

// Recorder collects operations. It is safe for concurrent use.
type Recorder struct {
	startTime  time.Time
	mutex      sync.Mutex
	operations []Operation
}

// NewRecorder returns a recorder whose clock starts now.
func NewRecorder() *Recorder { return &Recorder{startTime: time.Now()} }

// GetStartTime returns the origin of the recorder's clock.
func (r *Recorder) GetStartTime() time.Time { return r.startTime }

// GetElapsed returns the current time of the recorder's monotonic clock.
func (r *Recorder) GetElapsed() time.Duration { return time.Since(r.startTime) }

// Append records a completed operation.
func (r *Recorder) Append(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// ListOperations returns the operations recorded so far. The caller must not modify them.
func (r *Recorder) ListOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.operations[:len(r.operations):len(r.operations)]
}
