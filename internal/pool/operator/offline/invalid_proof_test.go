package offline

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

// The invalid record is the last one of a certified ledger, so only its concurrent check can refuse the export.
func TestOfflineReplaysWaitForConcurrentChecks(t *testing.T) {
	for cause, newBody := range map[string]func(*ledgertest.Fixture) record.Body{
		"draw proof": func(f *ledgertest.Fixture) record.Body {
			open := f.NewOpenCommand("vault", group.Ed25519).Body.(*record.Open)
			open.ProveDraw(f.Genesis.ClusterID, protocoltest.NewKey("chosen"))
			return open
		},
		"verifications": func(f *ledgertest.Fixture) record.Body {
			session := f.OpenSession("vault", group.Ed25519)
			issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil).Body.(*record.Issue)
			issue.Verifications[0].Signature[0]++
			return issue
		},
	} {
		cluster, store := ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory()
		cluster.Genesis.ProtocolVersion = protocol.Version3
		f := ledgertest.NewFixture(cluster, store)
		forged := state.NewCommand(ledgertest.Now, newBody(f)).Record
		batch := store.NewBatch()
		result := protocoltest.Require(f.Replay(batch, forged, func(func() error) {}))
		protocoltest.Require(0, errors.Join(result.Rejection, batch.Commit(kv.NoSync)))
		f.Publish()
		var file strings.Builder
		protocoltest.Require(0, export.WriteLedger(&file, f.GetView(), ledgertest.CertifyView(f.GetView(), 3).GetSigned()))

		recoverErr := RecoverShares(t.Context(), Options{Genesis: f.Genesis, Export: strings.NewReader(file.String()),
			Keys: &identity.KeyFile{SigningKey: f.Operators[0].SigningKey}, Scratch: kvtest.NewMemory(),
			OnFailure: func([]byte, error) {}})
		checker := protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(f.Genesis)))
		_, verifyErr := checker.VerifyLedger(t.Context(), strings.NewReader(file.String()), t.TempDir())
		for _, err := range []error{recoverErr, verifyErr} {
			if text := fmt.Sprint(err); !strings.HasPrefix(text, fmt.Sprintf("ledger index %d: ", result.Index)) ||
				!strings.Contains(text, cause) {
				t.Errorf("the error is %v, expected %q at ledger index %d", err, cause, result.Index)
			}
		}
	}
}
