package history

import (
	"reflect"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestFingerprintCoversEveryFieldOfAKey(t *testing.T) {
	key := client.Key{VaultID: "v", Curve: "c", PublicKey: client.Hex{1}, Threshold: 1, Committee: []string{"o"},
		Qualified:   []int{1},
		Commitments: []client.Hex{{1}}, LedgerIndex: 1, Generation: 1, SessionID: "s", Disputed: true, State: "s",
		Pinned: true, Scheme: "s"}
	var original, changed Operation
	original.SetKey(&key)
	for _, field := range reflect.VisibleFields(reflect.TypeOf(key)) {
		cleared := key
		reflect.ValueOf(&cleared).Elem().FieldByIndex(field.Index).SetZero()
		changed.SetKey(&cleared)
		if changed.Key.Fingerprint == original.Key.Fingerprint {
			t.Errorf("the fingerprint does not cover %s", field.Name)
		}
	}
}

func TestRecorderKeepsTheOrderAcrossChunks(t *testing.T) {
	recorder := NewRecorder()
	var expected []Operation
	for index := range 2*chunkLength + 1 {
		expected = append(expected, Operation{Call: time.Duration(index)})
		recorder.Append(expected[index])
	}
	if !reflect.DeepEqual(recorder.ListOperations(), expected) {
		t.Fatal("the recorded operations differ from the appended ones")
	}
}
