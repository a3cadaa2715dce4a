package ledger_test

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// reporter is the part of testing.TB that rapid.T also has.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture adds key records without cryptography, which Apply does not verify.
type fixture struct {
	*ledgertest.Fixture
}

func newFixture(operatorCount, committeeSize, threshold int) fixture {
	return fixture{ledgertest.NewFixture(ledgertest.NewCluster(operatorCount, committeeSize, threshold),
		kvtest.NewMemory())}
}

// newClusterInDomains assigns consecutive operators to failure domains of the given sizes.
func newClusterInDomains(committeeSize, threshold int, domainSizes ...int) *protocoltest.Cluster {
	var domains []string
	for domain, size := range domainSizes {
		domains = append(domains, slices.Repeat([]string{fmt.Sprint("domain-", domain)}, size)...)
	}
	cluster := ledgertest.NewCluster(len(domains), committeeSize, threshold)
	for id, domain := range domains {
		cluster.Genesis.Operators[id] = ledgertest.NewAdmission(cluster.Genesis, cluster.Genesis.Operators[id].Name, domain)
	}
	return cluster
}

func (f fixture) commitOpen(vaultID string) *state.Session {
	return f.CommitCommand(f.NewOpenCommand(vaultID, group.Ed25519)).Session
}

// newUnsignedIssue qualifies every dealer that is not ejected, and uses the vault hash as the public key.
func (f fixture) newUnsignedIssue(session *state.Session) *record.Issue {
	view, dealers := f.GetView(), session.Members
	if session.Generation > 0 {
		dealers = protocoltest.Require(view.GetSession(session.Previous.OpenIndex)).Members
	}
	issue := &record.Issue{SessionID: session.ID, Key: protocol.KeyRecord{PublicKey: session.VaultHash[:]}}
	for dealer := range (protocol.NewIndexRange(len(dealers)) &^ view.Registry.CollectEjected(dealers)).All() {
		issue.Key.Headers = append(issue.Key.Headers, protocol.Header{Dealer: dealer})
	}
	issue.Verifications = f.SignVerifications(protocoltest.Require(f.GetView().GetDescriptor(session)), &issue.Key)
	return issue
}

func (f fixture) commitUnsignedKey(vaultID string) *state.Session {
	return f.CommitBody(f.newUnsignedIssue(f.commitOpen(vaultID))).Session
}

func (f fixture) setAvailability(availability record.Availability, operators ...protocol.OperatorID) {
	body := new(record.SetAvailability)
	for _, operator := range operators {
		body.Transitions = append(body.Transitions, record.Transition{Operator: operator, Availability: availability})
	}
	f.CommitBody(body)
}

func (f fixture) newRegistration(operator protocol.OperatorID, epoch uint32) *record.RegisterEpoch {
	keys := f.Operators[operator]
	return &record.RegisterEpoch{Operator: operator, Keys: protocol.NewKeyring(f.Genesis.ClusterID, keys.SigningKey, epoch,
		keys.Secret).GetEpochKeys()}
}

// requireCommandRejection also checks that CheckCommand predicts the rejection and that nothing changes.
func (f fixture) requireCommandRejection(t reporter, command *state.Command, cause error) {
	t.Helper()
	before, rowsBefore := f.GetView(), listRows(f.Store)
	if predicted, result := before.CheckCommand(command), f.SubmitCommand(command); !errors.Is(predicted, cause) ||
		!errors.Is(result.Rejection, cause) {
		t.Fatalf("%T: CheckCommand returns %v and Apply %v, expected %v", command.Body, predicted, result.Rejection, cause)
	}
	if after := f.GetView(); after.Size != before.Size || after.Registry != before.Registry ||
		!slices.Equal(listRows(f.Store), rowsBefore) {
		t.Fatalf("a rejected %T changed the ledger", command.Body)
	}
}

func (f fixture) requireRejection(t reporter, body record.Body, cause error) {
	t.Helper()
	f.requireCommandRejection(t, state.NewCommand(ledgertest.Now, body), cause)
}

func listRows(store kv.Reader) (rows []string) {
	err := store.Scan(nil, nil, func(key, value []byte) (bool, error) {
		rows = append(rows, string(key), string(value))
		return true, nil
	})
	return protocoltest.Require(rows, err)
}

func requireEqual[T comparable](t reporter, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func isNotFound[T any](_ T, err error) bool { return errors.Is(err, ledger.ErrNotFound) }
