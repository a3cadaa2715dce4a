package archiver_test

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func (r *replicas) fetchSecret(t *testing.T) (*protocol.Secret, error) {
	secret, _, err := archiver.FetchSecret(t.Context(), r.newSecretOptions())
	return secret, err
}

func (r *replicas) newSecretOptions() archiver.Options {
	return archiver.Options{Replicas: r, Genesis: r.Genesis, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
}

func TestOneReplicaDoesNotDecideTheProtocolVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicas()
		for _, r.protocolVersions = range [][protocol.RefereeCount]uint32{{7, 6, 6, 6, 6}, {6, 7, 7, 7, 7}} {
			_, version, err := archiver.FetchSecret(t.Context(), r.newSecretOptions())
			if uint32(version) != r.protocolVersions[1] || err != nil {
				t.Errorf("the reports %v yield version %d with error %v", r.protocolVersions, version, err)
			}
		}
	})
}

func TestOneReplicaNeitherReplacesNorWithholdsTheSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, expected, forged := newReplicas(), protocol.Secret{1}, protocol.Secret{2}
		for _, claimed := range [][]byte{nil, forged[:], expected[:5]} {
			r.secrets = [][]byte{claimed, expected[:], expected[:], expected[:], expected[:]}
			if secret, err := r.fetchSecret(t); err != nil || secret == nil || *secret != expected {
				t.Errorf("with the claim %x, the secret is wrong, or has the error %v", claimed, err)
			}
		}
		r.secrets = [][]byte{forged[:], nil, nil, nil, nil}
		if secret, err := r.fetchSecret(t); err != nil || secret != nil || r.newArchiver().CatchUp(t.Context()) != nil {
			t.Errorf("before version 6, one replica has set the secret or stopped the archive; error %v", err)
		}
		r.secrets = [][]byte{{31: 1}, {31: 2}, {31: 3}, {31: 4}, {31: 5}}
		if _, err := r.fetchSecret(t); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("five different secrets have the error %v, expected ErrUnavailable", err)
		}
	})
}
