package load

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

const (
	createDuration = 100 * time.Millisecond
	// keysPerVerdict is the number of ledger entries from one verdict to the next.
	keysPerVerdict = 20
)

// fakeReferee serves one tenant from memory. Each bug that it knows is selected by name.
type fakeReferee struct {
	Service    // Nil: no test reshares.
	bug        string
	mutex      sync.Mutex
	ledgerSize uint64
	keys       []*client.Key
	verdicts   []client.Verdict
}

func findKey(keys []*client.Key, vaultID string) *client.Key {
	if index := slices.IndexFunc(keys, func(key *client.Key) bool { return key.VaultID == vaultID }); index >= 0 {
		return keys[index]
	}
	return nil
}

func (r *fakeReferee) CreateKey(
	ctx context.Context, vaultID string, options client.CreateOptions,
) (*client.Key, error) {
	r.mutex.Lock()
	isSilent := r.bug == "never answers"
	r.mutex.Unlock()
	if isSilent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(createDuration)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if key := findKey(r.keys, vaultID); key != nil && r.bug != "issues twice" {
		return key, nil
	}
	r.ledgerSize++
	if r.ledgerSize%keysPerVerdict == 0 {
		r.verdicts = append(r.verdicts, client.Verdict{LedgerIndex: r.ledgerSize})
		r.ledgerSize++
	}
	key := &client.Key{VaultID: vaultID, Curve: options.Curve, Scheme: options.Scheme, LedgerIndex: r.ledgerSize}
	r.keys = append(r.keys, key)
	switch {
	case len(r.keys) != 3*keysPerVerdict:
	case r.bug == "loses the response":
		return nil, errors.New("connection reset")
	case r.bug == "loses a key":
		r.keys, r.bug = r.keys[:len(r.keys)-1], ""
	case r.bug == "changes a key":
		changed := *key
		changed.Qualified, r.keys[len(r.keys)-1] = []int{1}, &changed
	case r.bug == "invents a key":
		r.keys = append(r.keys, &client.Key{VaultID: vaultID + "-unrequested"})
	case r.bug == "ignores the curve":
		key.Curve = client.Secp256k1
	case r.bug == "reorders verdicts":
		slices.Reverse(r.verdicts)
	case r.bug == "loses a verdict":
		r.verdicts = r.verdicts[1:]
	}
	return key, nil
}

func (r *fakeReferee) GetKey(_ context.Context, vaultID string) (*client.Key, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := r.keys
	if r.bug == "serves stale keys" {
		keys = keys[:len(keys)-1]
	}
	if key := findKey(keys, vaultID); key != nil {
		return key, nil
	}
	return nil, client.ErrNotFound
}

func iterateValues[T any](values []T) iter.Seq2[T, error] {
	values = slices.Clone(values)
	return func(yield func(T, error) bool) {
		for _, value := range values {
			if !yield(value, nil) {
				return
			}
		}
	}
}

func (r *fakeReferee) ListKeys(context.Context, string) iter.Seq2[*client.Key, error] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return iterateValues(r.keys)
}

func (r *fakeReferee) ListVerdicts(context.Context, uint64) iter.Seq2[client.Verdict, error] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bug == "serves stale verdicts" {
		return iterateValues(r.verdicts[:max(len(r.verdicts)-1, 0)])
	}
	return iterateValues(r.verdicts)
}

// runLoad runs phases in virtual time, and returns the result and the violations in the history.
func runLoad(t *testing.T, bug string, phases ...scenario.Phase) (result *Result, violations []string) {
	synctest.Test(t, func(t *testing.T) {
		s := scenario.NewDefault()
		s.Curves, s.Phases = map[string]float64{client.Ed25519: 1}, phases
		tenant, recorder := Tenant{Name: "tenant", Service: &fakeReferee{bug: bug}}, history.NewRecorder()
		driver := NewDriver(s, []Tenant{tenant}, recorder)
		result = driver.Run(t.Context(), func() {})
		time.Sleep(time.Second)
		if _, err := driver.ReadAllKeys(t.Context(), tenant); err != nil {
			t.Fatal(err)
		}
		violations = history.Check(recorder.ListOperations())
	})
	return result, violations
}

func TestHistoryCheckDetectsPlantedBugs(t *testing.T) {
	phase := scenario.Phase{Duration: 5, CreatesPerSecond: 40, RetryFraction: 0.1, ReadsPerSecond: 200, ReadZipf: 1.1,
		VerdictReadsPerSecond: 50}
	for bug, expected := range map[string]string{
		"":                      "",
		"loses the response":    "",
		"never answers":         "",
		"issues twice":          "the key of vault",
		"loses a key":           "not found",
		"changes a key":         "the key of vault",
		"invents a key":         "-unrequested is not linearizable",
		"ignores the curve":     "invalid response",
		"serves stale keys":     "not found",
		"reorders verdicts":     "the verdict list is not linearizable",
		"loses a verdict":       "the verdict list is not linearizable",
		"serves stale verdicts": "is stale",
	} {
		if _, violations := runLoad(t, bug, phase); (len(violations) == 0) != (expected == "") ||
			!strings.Contains(strings.Join(violations, "\n"), expected) {
			t.Errorf("a referee that %s: violations %.300q, expected %q", bug, violations, expected)
		}
	}
}

func TestOpenLoopDoesNotWaitForResponses(t *testing.T) {
	result, _ := runLoad(t, "never answers", scenario.Phase{Duration: 2, CreatesPerSecond: 10, Arrival: scenario.Uniform,
		Burst: 7})
	if len(result.Requests) != 27 || !errors.Is(result.Requests[0].Err, context.Canceled) {
		t.Fatalf("%d requests, the first with error %v; expected 27, canceled by the drain timeout", len(result.Requests),
			result.Requests[0].Err)
	}
}

func TestSaturationFractionFollowsClosedLoop(t *testing.T) {
	result, _ := runLoad(t, "", scenario.Phase{Duration: 2.02, Concurrency: 4},
		scenario.Phase{Duration: 10, SaturationFraction: 0.5, Arrival: scenario.Uniform})
	openLoopCount := len(slices.DeleteFunc(result.Requests, func(request *Request) bool { return request.Phase == 0 }))
	if result.SaturationRate < 39 || result.SaturationRate > 40 || openLoopCount < 195 || openLoopCount > 200 {
		t.Fatalf("saturation at %v keys per second and %d open-loop requests, expected about 40 and 200",
			result.SaturationRate, openLoopCount)
	}
}
