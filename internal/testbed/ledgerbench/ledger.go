// Package ledgerbench writes large synthetic ledgers, and measures what their size costs one replica.
//
// The transition function, the store, the index of addresses and the repair planner are those of a replica. The key
// records are not: they have no valid signatures, and Apply skips the checks of those and of the draws' proofs.
package ledgerbench

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	operatorCount, committeeSize = 300, 31
	// batchSize is the number of sessions that one commit opens, or closes.
	batchSize = 64
)

// Options selects a ledger.
type Options struct {
	Directory string
	// Threshold is also the number of headers in each key record, and so sets its size.
	Threshold int
}

// syntheticLedger is the disk of one replica. Its vaults are numbered from 0.
type syntheticLedger struct {
	*ledger.Ledger
	storage   replication.Storage
	addresses *query.AddressIndex
}

func (o Options) newCluster() *protocoltest.Cluster {
	cluster := ledgertest.NewCluster(operatorCount, committeeSize, o.Threshold)
	cluster.Genesis.ProtocolVersion = protocol.LatestVersion
	return cluster
}

func openLedger(directory string, genesis *protocol.Genesis) (*syntheticLedger, error) {
	storage, err := replication.OpenStorage(directory, slog.Default())
	if err != nil {
		return nil, err
	}
	loaded, err := ledger.Load(storage.State, genesis)
	if err != nil {
		return nil, errors.Join(err, storage.Close())
	}
	return &syntheticLedger{loaded, storage, query.NewAddressIndex(storage.State, ledgertest.AddressIndexPrefix)}, nil
}

func getOwner(number uint64) log.Owner {
	digest := protocol.ComputeDigest("vault-id", binary.BigEndian.AppendUint64(nil, number))
	return log.Owner{Tenant: ledgertest.Tenant, VaultID: digest.String()[:36]}
}

// getCurve makes 70% of the keys secp256k1.
func getCurve(number uint64) group.ID {
	if number%10 < 7 {
		return group.Secp256k1
	}
	return group.Ed25519
}

// derivePublicKey returns a valid point only on secp256k1, whose addresses need one.
func derivePublicKey(vaultHash protocol.Digest, curve group.ID) []byte {
	if curve != group.Secp256k1 {
		return vaultHash[:]
	}
	for candidate := append([]byte{2}, vaultHash[:]...); ; candidate[len(candidate)-1]++ {
		if _, err := group.Secp256k1Group.DecodePublicPoint(candidate); err == nil {
			return candidate
		}
	}
}

// commitCommands applies commands in one batch, and requires that the ledger accepts each.
func (l *syntheticLedger) commitCommands(commands []*state.Command) (results []state.Result, err error) {
	batch := l.storage.State.NewBatch()
	defer batch.Close()
	for _, command := range commands {
		result, err := l.Rebuild(batch, *command, func(func() error) {})
		if err := cmp.Or(err, result.Rejection); err != nil {
			return nil, fmt.Errorf("apply a synthetic %T: %w", command.Body, err)
		}
		results = append(results, result)
	}
	err = batch.Commit(kv.NoSync)
	l.Publish()
	return results, err
}

// session holds the two records of a synthetic generation.
type session struct{ open, issue *state.Command }

// newSession plans the next generation of vault. Only that of a new key needs a drawProof.
func newSession(vault *state.Vault, drawProof signature.VRFProof, threshold uint8) session {
	open := vault.PlanOpen(vault.GetKeyType())
	open.DrawProof = drawProof
	issue := &record.Issue{SessionID: open.DeriveSessionID(),
		Key: protocol.KeyRecord{PublicKey: derivePublicKey(vault.Hash, vault.Curve)}}
	for dealer := range protocol.NewIndexRange(int(threshold)).All() {
		issue.Key.Headers = append(issue.Key.Headers, protocol.Header{Dealer: dealer})
	}
	s := session{state.NewCommand(ledgertest.Now, open), state.NewCommand(ledgertest.Now, issue)}
	s.open.Owner = &vault.Owner
	return s
}

func (l *syntheticLedger) commitSessions(sessions []session) ([]state.Result, error) {
	var opens, issues []*state.Command
	for _, s := range sessions {
		opens, issues = append(opens, s.open), append(issues, s.issue)
	}
	if _, err := l.commitCommands(opens); err != nil {
		return nil, err
	}
	return l.commitCommands(issues)
}
