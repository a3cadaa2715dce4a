package ledgerbench

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

var prunedKeyCount = flag.Uint64("pruned-keys", 20_000, "the number of keys of BenchmarkPrunedDisk")

// pruningRun gives synthetic records the sizes of real ones.
type pruningRun struct {
	*syntheticLedger
	cluster *protocoltest.Cluster
	// templates holds a real key record, and that of a reshare.
	templates [2]*record.Issue
	proofs    []signature.VRFProof
}

func (r *pruningRun) commitBody(body record.Body) {
	protocoltest.Require(r.commitCommands([]*state.Command{state.NewCommand(ledgertest.Now, body)}))
}

// commitGenerations commits the next generation of each vault, and confirms the reshares in one record.
func (r *pruningRun) commitGenerations(numbers []uint64) {
	var sessions []session
	for _, number := range numbers {
		vault, err := r.GetView().GetOwnedVault(getOwner(number))
		if err != nil || !vault.IsIssued() {
			vault = &state.Vault{Hash: protocoltest.Require(r.GetView().ComputeVaultHash(getOwner(number))),
				Owner: getOwner(number), Curve: getCurve(number)}
		}
		s := newSession(vault, signature.VRFProof{}, 0)
		if !vault.IsIssued() {
			s.open.Body.(*record.Open).DrawProof = r.proofs[number%uint64(len(r.proofs))]
		}
		issue, sized := s.issue.Body.(*record.Issue), *r.templates[min(1, len(vault.Generations))]
		sized.SessionID, sized.Key.PublicKey = issue.SessionID, issue.Key.PublicKey
		*issue = sized
		sessions = append(sessions, s)
	}
	results := protocoltest.Require(r.commitSessions(sessions))
	if results[0].Session.Generation == 0 {
		return
	}
	confirmations := make([]record.Confirmation, len(results))
	var signers sync.WaitGroup
	for position, result := range results {
		signers.Go(func() {
			digest := record.ComputeConfirmationDigest(r.cluster.Genesis.ClusterID, result.Session.ID,
				r.templates[1].Key.Commitments, false)
			confirmations[position].OpenIndex = result.Session.OpenIndex
			for signer, member := range result.Session.Members[:r.cluster.Genesis.Threshold] {
				confirmations[position].Approvals = append(confirmations[position].Approvals, protocol.Approval{
					Signer: uint8(signer), Signature: r.cluster.Operators[member.Operator].SigningKey.Sign(digest)})
			}
		})
	}
	signers.Wait()
	r.commitBody(&record.ConfirmShares{Confirmations: confirmations})
}

func (r *pruningRun) pruneEntries() {
	for {
		request := query.ListRequest{ListCount: 4, IncludesPartial: true}
		lists := protocoltest.Require(r.GetView().PlanPruneLists(request)).Lists
		if len(lists) == 0 {
			break
		}
		for _, list := range lists {
			r.commitBody(list)
		}
	}
	r.commitBody(ledgertest.NewBackup(r.GetView()))
	for {
		prune := protocoltest.Require(r.GetView().PlanPrune())
		if prune == nil {
			return
		}
		r.commitBody(prune)
	}
}

// measureTables omits the write-ahead logs, whose size does not depend on the ledger.
func measureTables(directory string) (byteCount float64) {
	for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(directory, "*", "*"))) {
		if info, err := os.Stat(path); err == nil && slices.Contains([]string{".sst", ".blob"}, filepath.Ext(path)) {
			byteCount += float64(info.Size())
		}
	}
	return byteCount
}

// BenchmarkPrunedDisk reshares every key ten times, and prunes after each round. Run it with -benchtime 1x.
func BenchmarkPrunedDisk(b *testing.B) {
	options := Options{Directory: b.TempDir(), Threshold: 21}
	r, real := &pruningRun{cluster: options.newCluster()}, ledgertest.NewFixture(options.newCluster(), kvtest.NewMemory())
	for generation := range r.templates {
		r.templates[generation] = real.IssueKey("vault", getCurve(0)).Command.Body.(*record.Issue)
	}
	for number := range 256 {
		r.proofs = append(r.proofs, r.cluster.VRFKey.ProveVRF([]byte{byte(number)}))
	}
	reopenStore := func() { // It writes the memtables.
		if r.syntheticLedger != nil {
			protocoltest.Require(0, r.storage.Close())
		}
		r.syntheticLedger = protocoltest.Require(openLedger(options.Directory, r.cluster.Genesis))
	}
	reopenStore()
	defer func() { protocoltest.Require(0, r.storage.Close()) }()
	protocoltest.Require(0, r.registerEpochs(r.cluster))
	numbers, freshBytes := make([]uint64, *prunedKeyCount), 0.0
	for index := range numbers {
		numbers[index] = uint64(index)
	}
	for generation := range 11 {
		for batch := range slices.Chunk(numbers, 16) {
			r.commitGenerations(batch)
		}
		if r.pruneEntries(); generation == 0 {
			protocoltest.Require(0, r.indexAddresses(b.Context()))
			reopenStore()
			freshBytes = measureTables(options.Directory)
		}
		b.Logf("generation %d: %.0f bytes per key", generation, measureTables(options.Directory)/float64(len(numbers)))
	}
	time.Sleep(pebblekv.MinRewriteAge + time.Second) // As a replica does.
	protocoltest.Require(0, r.GetView().CompactPrunedRows(b.Context(), r.storage.StateCompactor))
	time.Sleep(30 * time.Second)
	rowBytes := 0
	protocoltest.Require(0, r.storage.State.Scan(nil, nil, func(key, value []byte) (bool, error) {
		rowBytes += len(key) + len(value)
		return true, nil
	}))
	b.ReportMetric(freshBytes/float64(len(numbers)), "fresh-B/key")
	b.ReportMetric(float64(rowBytes)/float64(len(numbers)), "row-B/key")
	b.ReportMetric(measureTables(options.Directory)/freshBytes, "disk-ratio")
}
