package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
)

const committeeSize, threshold = 7, 5

// fakeOperator lists its shares once availableTime has passed.
type fakeOperator struct {
	shares        []control.Share
	availableTime time.Time
}

func (o *fakeOperator) ListShares(_ context.Context, visit func(control.Share) error) error {
	if time.Now().Before(o.availableTime) {
		return control.ErrNotRunning
	}
	for _, share := range o.shares {
		if err := visit(share); err != nil {
			return err
		}
	}
	return nil
}

// fixture is one key on each curve, with the same committee.
type fixture struct {
	keys      []*client.Key
	operators [committeeSize]fakeOperator
}

func getOperatorName(index int) string { return fmt.Sprint("operator-", index+1) }

func newFixture() *fixture {
	f := new(fixture)
	for number, g := range []group.Group{group.Ed25519Group, group.Secp256k1Group} {
		key := &client.Key{VaultID: fmt.Sprint("vault-", number), SessionID: fmt.Sprint("session-", number),
			Curve: g.GetID().String(), Threshold: threshold, LedgerIndex: uint64(10 + number)}
		polynomial := make(vss.Polynomial, threshold)
		for degree := range polynomial {
			var wide [64]byte
			rand.Read(wide[:])
			polynomial[degree] = g.ReduceScalar(&wide)
		}
		for _, commitment := range polynomial.Commit(g) {
			key.Commitments = append(key.Commitments, commitment.AppendPublic(nil))
		}
		key.PublicKey = key.Commitments[0]
		for index := range committeeSize {
			key.Committee, key.Qualified = append(key.Committee, getOperatorName(index)), append(key.Qualified, index+1)
			f.operators[index].shares = append(f.operators[index].shares, control.Share{PublicKey: key.PublicKey,
				LedgerIndex: key.LedgerIndex, Index: index + 1,
				PublicShare: g.NewPoint().MultiplyBase(polynomial.Evaluate(g, index+1)).Append(nil)})
		}
		f.keys = append(f.keys, key)
	}
	return f
}

// assertViolation checks that there are no violations if expected is empty, and otherwise that one contains it.
func assertViolation(t *testing.T, violations []string, expected string) {
	t.Helper()
	if (len(violations) == 0) != (expected == "") || !strings.Contains(strings.Join(violations, "\n"), expected) {
		t.Errorf("violations %q, expected %q", violations, expected)
	}
}

func TestShareAuditDetectsPlantedBugs(t *testing.T) {
	addToShare := func(share *control.Share, value group.Scalar) {
		point, _ := group.Ed25519Group.DecodePoint(share.PublicShare)
		share.PublicShare = point.Add(point, group.Ed25519Group.NewPoint().MultiplyBase(value)).Append(nil)
	}
	for name, test := range map[string]struct {
		plant       func(*fixture)
		violation   string
		holderCount int
	}{
		"no bug":               {func(*fixture) {}, "", 7},
		"operator catching up": {func(f *fixture) { f.operators[0].availableTime = time.Now().Add(30 * time.Second) }, "", 7},
		"operator down": {func(f *fixture) {
			f.operators[0].availableTime = time.Now().Add(time.Hour)
		}, "operator-1 lacks its share of 2 keys", 6},
		"missing share": {func(f *fixture) {
			f.operators[1].shares = f.operators[1].shares[:1]
		}, "operator-2 lacks its share of 1 keys", 6},
		"flipped bit": {func(f *fixture) { f.operators[2].shares[1].PublicShare[9] ^= 1 }, "[operator-3] do not match", 6},
		"truncated share": {func(f *fixture) {
			f.operators[2].shares[0].PublicShare = []byte{1}
		}, "[operator-3] do not match", 6},
		"share of another": {func(f *fixture) { f.operators[0].shares = f.operators[1].shares }, "operator-1 lacks", 6},
		"wrong commitment": {func(f *fixture) { f.keys[0].Commitments[4] = f.keys[0].Commitments[3] }, "do not match", 0},
		"wrong public key": {func(f *fixture) {
			f.keys[0].Commitments[0] = f.keys[0].Commitments[1]
		}, "not the first commitment", 0},
		"errors that cancel": {func(f *fixture) {
			offset := group.Ed25519Group.NewScalar().SetUint64(1)
			addToShare(&f.operators[0].shares[0], offset)
			addToShare(&f.operators[1].shares[0], offset.Negate(offset))
		}, "[operator-1 operator-2] do not match", 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture()
				test.plant(f)
				shareAudit := ShareAudit{Keys: f.keys, Operators: make(map[string]ShareSource), StallTimeout: time.Minute}
				for index := range f.operators {
					shareAudit.Operators[getOperatorName(index)] = &f.operators[index]
				}
				result, err := shareAudit.Run(t.Context())
				if err != nil || result.MinHolderCount != test.holderCount {
					t.Fatalf("result %+v, error %v; expected %d holders", result, err, test.holderCount)
				}
				assertViolation(t, result.Violations, test.violation)
			})
		})
	}
}

func TestShareAuditFollowsReshare(t *testing.T) {
	old, current := newFixture(), newFixture()
	current.keys[0].Generation = 1
	shareAudit := ShareAudit{Keys: old.keys[:1], Operators: make(map[string]ShareSource), StallTimeout: time.Minute,
		ReadKey: func(context.Context, *client.Key) (*client.Key, error) { return current.keys[0], nil }}
	current.operators[3].shares[0].PublicShare[0] ^= 1
	for index := range current.operators {
		shareAudit.Operators[getOperatorName(index)] = &current.operators[index]
	}
	result, err := shareAudit.Run(t.Context())
	if err != nil || result.MinHolderCount != 6 || len(result.Violations) != 1 {
		t.Fatalf("result %+v, error %v; expected 6 holders of the new generation and 1 violation", result, err)
	}
}

func TestCheckKeysDetectsPlantedBugs(t *testing.T) {
	for expected, plant := range map[string]func(first, second *client.Key){
		"":                     func(_, _ *client.Key) {},
		"6 commitments":        func(key, _ *client.Key) { key.Commitments = append(key.Commitments, key.PublicKey) },
		"6 distinct members":   func(key, _ *client.Key) { key.Committee[0] = key.Committee[1] },
		"set [1 2 3 4]":        func(key, _ *client.Key) { key.Qualified = key.Qualified[:4] },
		"set [1 1 1 1 1]":      func(key, _ *client.Key) { key.Qualified = slices.Repeat([]int{1}, threshold) },
		"both have public key": func(first, second *client.Key) { second.PublicKey = first.PublicKey },
		"both have session":    func(first, second *client.Key) { second.SessionID = first.SessionID },
	} {
		keys := newFixture().keys
		plant(keys[0], keys[1])
		assertViolation(t, CheckKeys(keys, committeeSize, threshold), expected)
	}
}
