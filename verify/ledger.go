package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VerifyLedger checks the output of `keyforge ledger export`. It replays every entry through the referee's
// transition function, which recomputes each draw and judges each verdict; verifies every draw proof and
// key certificate on all cores; and compares the result with the signed checkpoint.
//
// The replayed state goes to an unlinked file in scratchDirectory, or in os.TempDir if that is empty.
// It needs about as much space as the export.
func (c *Checker) VerifyLedger(ctx context.Context, input io.Reader, scratchDirectory string) (*LedgerReport, error) {
	reader, err := export.NewLedgerReader(input)
	if err != nil {
		return nil, err
	}
	if c, err = c.followChanges(reader.Authority); err != nil {
		return nil, err
	}
	_, checkpoint, err := c.verifyCheckpoint(&reader.Checkpoint)
	if err != nil {
		return nil, err
	}
	report, err := c.verifyEntries(ctx, reader.ReadEntry, reader.Checkpoint.Root, scratchDirectory,
		reader.CheckRecoveryData)
	if err != nil {
		return nil, err
	}
	if !c.authority.Extends(report.authority) {
		return nil, errors.New("line 1 omits an authority change of the ledger, so a replaced key may have signed it")
	}
	if err := c.checkCertification(checkpoint, report.requiresCertification); err != nil {
		return nil, err
	}
	report.Checkpoint = checkpoint
	return report, nil
}

// VerifyEntries is VerifyLedger without a signed checkpoint, so the caller must trust expectedRoot.
// readEntry returns the encoded records from index 0 on, and then io.EOF.
func (c *Checker) VerifyEntries(
	ctx context.Context, readEntry func() ([]byte, error), expectedRoot [32]byte, scratchDirectory string,
) (*LedgerReport, error) {
	return c.verifyEntries(ctx, readEntry, expectedRoot, scratchDirectory, func(*ledger.View) error { return nil })
}

// verifyEntries calls checkResult with the replayed ledger, once that has the expected root.
func (c *Checker) verifyEntries(
	ctx context.Context, readEntry func() ([]byte, error), expectedRoot [32]byte, scratchDirectory string,
	checkResult func(*ledger.View) error,
) (_ *LedgerReport, err error) {
	r := &replay{Checker: c, report: &LedgerReport{Changes: []Change{}, Verdicts: []Verdict{},
		Events: []*AuditEvent{}}}
	if r.store, err = openScratchStore(scratchDirectory); err != nil {
		return nil, err
	}
	defer r.store.closeStore()
	if r.ledger, err = ledger.Load(r.store, c.genesis); err != nil {
		return nil, err
	}
	r.workers, ctx = errgroup.WithContext(ctx)
	r.workers.SetLimit(2 * runtime.GOMAXPROCS(0))
	replayErr := r.replayEntries(ctx, readEntry)
	// A worker's error is about an earlier entry than the replay's, which may be only the cancellation.
	if err := r.workers.Wait(); err != nil {
		return nil, err
	}
	if replayErr != nil {
		return nil, replayErr
	}
	view := r.ledger.GetView()
	if root := view.ComputeCheckpoint().Root; root != expectedRoot {
		return nil, fmt.Errorf("the entries have the Merkle root %s, the signed checkpoint has %x", root, expectedRoot)
	}
	if err := cmp.Or(view.CheckStubs(), checkResult(view)); err != nil {
		return nil, err
	}
	if len(c.listedKey) > 0 {
		if _, err := view.SearchVault(c.listedKey); err != nil {
			return nil, fmt.Errorf("list the signatures of key %x, which must be untweaked: %w", c.listedKey, err)
		}
	}
	counters, report := view.Counters, r.report
	report.requiresCertification = view.Rules.RequiresVerifications
	report.authority = view.GetAuthority()
	report.KeyCount, report.ReshareCount = counters.Keys, counters.Reshares
	report.UnanimousSessionCount, report.DisputedSessionCount = counters.UnanimousSessions, counters.DisputedSessions
	report.AbortedSessionCount, report.OpenSessionCount = counters.AbortedSessions, counters.OpenSessions
	return report, nil
}

// replay is the state of one VerifyLedger call.
type replay struct {
	*Checker
	store   *scratchStore
	ledger  *ledger.Ledger
	workers *errgroup.Group
	report  *LedgerReport
}

func (r *replay) replayEntries(ctx context.Context, readEntry func() ([]byte, error)) error {
	for index := uint64(0); ctx.Err() == nil; index++ {
		entry, err := readEntry()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if index == 0 {
			err = r.checkGenesisEntry(entry)
		} else {
			err = r.replayEntry(entry)
		}
		if err != nil {
			return fmt.Errorf("ledger index %d: %w", index, err)
		}
	}
	return ctx.Err()
}

func (r *replay) checkGenesisEntry(entry []byte) error {
	expected, err := r.ledger.GetView().GetEntry(0)
	if err == nil && !bytes.Equal(entry, expected) {
		return errors.New("the ledger starts from another genesis; check the genesis file")
	}
	return err
}

func (r *replay) replayEntry(entry []byte) error {
	var decoded record.Record
	if err := wire.Decode(entry, &decoded); err != nil {
		return err
	}
	result, err := r.ledger.Replay(r.store, decoded, r.workers.Go)
	if err := errors.Join(err, result.Rejection, r.store.flushBatch()); err != nil {
		return err
	}
	r.ledger.Publish()
	view := r.ledger.GetView()
	check, err := view.PrepareRecordCheck(result)
	if err != nil {
		return err
	}
	if check != nil {
		r.startCheck(result.Index, check)
	}
	event, err := view.DescribeEntry(result.Index, &result.Command.Record)
	if err != nil {
		return err
	}
	if event != nil {
		r.addEvent(event)
	}
	switch body := decoded.Body.(type) {
	case record.Conviction:
		return r.addVerdict(view, result, body.GetProof())
	case *record.PrunedEntry:
		r.report.PrunedEntryCount++
	case *record.Admit:
		r.addChange(result, body.Admission.Approvals, fmt.Sprintf("admitted operator %s in failure domain %s",
			body.Admission.Name, body.Admission.FailureDomain))
	case *record.SignedAction:
		r.addChange(result, body.Approvals, body.Action.Describe())
	}
	return nil
}

// WithSignatures returns a checker whose ledger reports list the signing authorizations: those of publicKey, which may
// be x-only, or all if that is empty. They take about 1 KB of memory each.
func (c *Checker) WithSignatures(publicKey []byte) *Checker {
	copied := *c
	copied.listsSignatures, copied.listedKey = true, publicKey
	return &copied
}

func (r *replay) addEvent(event *AuditEvent) {
	if event.IsVaultChange() || event.Kind == auditlog.KindRestart {
		r.report.VaultChanges = append(r.report.VaultChanges, event)
		return
	}
	switch event.Kind {
	case auditlog.KindExport:
		r.report.ExportCount++
	case auditlog.KindSign:
		r.report.SignatureCount++
		if !r.listsSignatures || !bytes.HasSuffix(event.PublicKey, r.listedKey) {
			return
		}
	}
	r.report.Events = append(r.report.Events, event)
}

func (r *replay) addVerdict(view *ledger.View, result state.Result, evidence protocol.OffenseProof) error {
	verdict, err := evidence.Judge()
	if err != nil {
		return err
	}
	conviction := newConviction(evidence, verdict, view.Registry.Operators[result.Verdict.Operator].Name,
		view.ExplainVerdict(evidence, verdict))
	r.report.Verdicts = append(r.report.Verdicts, Verdict{result.Index, result.Command.Time.String(), conviction})
	return nil
}

func (r *replay) addChange(result state.Result, approvals []protocol.Approval, description string) {
	administrators := r.ledger.GetView().GetAuthorityAt(result.Index).Administrators
	signers := strings.Join(listSigners(administrators, approvals), ", ")
	r.report.Changes = append(r.report.Changes, Change{result.Index, result.Command.Time.String(),
		signers + " " + description})
}

// startCheck blocks while all workers are busy, which bounds the entries in memory.
func (r *replay) startCheck(index uint64, check func() error) {
	r.workers.Go(func() error {
		if err := check(); err != nil {
			return fmt.Errorf("ledger index %d: %w", index, err)
		}
		return nil
	})
}
