package client

import (
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestCallThatEndsAfterTheLastSaveFails(t *testing.T) {
	f := newForgeryFixture(t)
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	requireErrorText(t, f.client.Close(), "") // The scripted service still responds, like a response that was received.
	if key, err := f.client.GetKey(t.Context(), "vault"); !errors.Is(err, ErrClosed) {
		t.Fatalf("the result is %v, %v; expected ErrClosed", key, err)
	}
}

func TestResetEndsTheDistrustOfReplicas(t *testing.T) {
	f := newForgeryFixture(t)
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	for _, link := range f.client.replicas.links {
		link.distrustFor(verificationPenalty)
	}
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	if slices.ContainsFunc(f.client.replicas.links, (*replicaLink).isDistrusted) {
		t.Fatal("a replica is still distrusted")
	}
}
