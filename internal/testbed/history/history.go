// Package history records what clients sent and received, and checks that it is linearizable.
package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
)

// Vault identifies a vault.
type Vault struct {
	Tenant  string `json:"tenant"`
	VaultID string `json:"vault_id"`
}

func (v Vault) String() string { return v.Tenant + "/" + v.VaultID }

// Kind is the type of an operation.
type Kind string

// The kinds of operation.
const (
	CreateKey    Kind = "create-key"
	GetKey       Kind = "get-key"
	ListVerdicts Kind = "list-verdicts"
)

// KeyState identifies a returned key.
type KeyState struct {
	PublicKey string `json:"public_key"`
	// Generation grows when the referee repairs the key by resharing it.
	Generation  uint32 `json:"generation"`
	LedgerIndex uint64 `json:"ledger_index"`
	// Fingerprint is a hash of every field of the key.
	Fingerprint string `json:"fingerprint"`
}

// Operation is one call of a client, including its retries. Times are relative to the start of the load.
type Operation struct {
	Kind   Kind          `json:"kind"`
	Vault  Vault         `json:"vault,omitzero"`
	Call   time.Duration `json:"call_ns"`
	Return time.Duration `json:"return_ns"`
	// Error is set if the outcome is unknown. A create may then still take effect later.
	Error string `json:"error,omitempty"`
	// IsResponseInvalid is set with Error if the SDK refused a response that failed verification.
	IsResponseInvalid bool `json:"response_invalid,omitempty"`
	// Key is zero if the vault has no key.
	Key KeyState `json:"key,omitzero"`
	// Verdicts is the complete list that was returned.
	Verdicts []client.Verdict `json:"verdicts,omitempty"`
}

// SetKey records key as the result of the operation.
func (o *Operation) SetKey(key *client.Key) {
	encoded := make([]byte, 0, 2<<10)
	for _, text := range append([]string{key.VaultID, key.Curve, key.Scheme, key.SessionID, key.State,
		strconv.FormatBool(key.Disputed), strconv.FormatBool(key.Pinned)}, key.Committee...) {
		encoded = appendField(encoded, text)
	}
	encoded = appendField(encoded, key.PublicKey)
	for _, point := range key.Commitments {
		encoded = appendField(encoded, point)
	}
	for _, number := range append([]int{len(key.Committee), len(key.Commitments), key.Threshold, int(key.Generation),
		int(key.LedgerIndex)}, key.Qualified...) {
		encoded = binary.AppendVarint(encoded, int64(number))
	}
	digest := sha256.Sum256(encoded)
	o.Key = KeyState{key.PublicKey.String(), key.Generation, key.LedgerIndex, hex.EncodeToString(digest[:12])}
}

func appendField[T ~string | ~[]byte](encoded []byte, field T) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
}

// SetError records that the outcome of the operation is unknown.
func (o *Operation) SetError(err error) {
	o.Error = err.Error()
	o.IsResponseInvalid = errors.Is(err, client.ErrVerification) || errors.Is(err, client.ErrLedgerDiverged)
}

const chunkLength = 1024

// Recorder collects operations. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	// Growing one slice of all operations would delay every concurrent call, and so its measured latency.
	fullChunks [][]Operation
	lastChunk  []Operation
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
	r.lastChunk = append(r.lastChunk, operation)
	if len(r.lastChunk) == chunkLength {
		r.fullChunks, r.lastChunk = append(r.fullChunks, r.lastChunk), make([]Operation, 0, chunkLength)
	}
}

// ListOperations returns the operations recorded so far. The caller must not modify them.
func (r *Recorder) ListOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(slices.Concat(r.fullChunks...), r.lastChunk...)
}

// SleepUntil waits until the recorder's clock reaches deadline, and reports whether ctx is still live.
func (r *Recorder) SleepUntil(ctx context.Context, deadline time.Duration) bool {
	if remaining := deadline - r.GetElapsed(); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
