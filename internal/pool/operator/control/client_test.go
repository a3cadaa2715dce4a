package control

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestKeyFileIsNeededUnlessTheDaemonHasProof(t *testing.T) {
	for _, c := range []struct {
		response, expectedReason string
		isNeeded                 bool
	}{
		{`{"membership": "active"}`, "", true},
		{`{"membership": "retired", "reason": "this operator is retired and may stop"}`, "keep the key file", true},
		{`{"membership": "ejected", "reason": "destroy it", "key_file_needed": false}`, "keep the key file", true},
		{`{"membership": "retired", "reason": "own", "key_file_needed": true, "final_erasure_certified": true}`, "own", true},
		{`{"membership": "retired", "reason": "destroy it", "final_erasure_certified": true}`, "destroy it", false},
	} {
		directory := t.TempDir()
		listener, err := Listen(directory)
		if err != nil {
			t.Fatal(err)
		}
		server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, c.response)
		})}
		go func() { _ = server.Serve(listener) }()
		client := NewClient(directory)
		for _, call := range []func(context.Context) (*Status, error){client.GetStatus, client.RotateEpoch,
			client.ReplayOutcomes, client.ResetCheckpoint} {
			status, err := call(t.Context())
			if err != nil || status.KeyFileNeeded != c.isNeeded || !strings.Contains(status.Reason, c.expectedReason) ||
				strings.Contains(status.Reason, "destroy") == c.isNeeded {
				t.Errorf("the status is %+v and the error %v, expected %+v", status, err, c)
			}
		}
		server.Close()
	}
}
