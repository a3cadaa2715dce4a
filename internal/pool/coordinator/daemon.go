package coordinator

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Run serves as a coordinator until ctx ends.
func Run(ctx context.Context, settings *config.Coordinator, t *telemetry.Telemetry) error {
	return RunWithMiddleware(ctx, settings, t, nil)
}

// RunWithMiddleware is Run with the node's messages passing through middleware, unless that is nil.
func RunWithMiddleware(
	ctx context.Context, settings *config.Coordinator, t *telemetry.Telemetry, middleware daemon.Middleware,
) error {
	var operators operatorSet
	process, err := daemon.Open(daemon.Options{
		UsesRelays: true,
		Node:       &settings.Node, Telemetry: t, Referees: settings.Referees,
		Listen: settings.Listen, Authorize: operators.authorizePeer, Middleware: middleware,
	})
	if err != nil {
		return err
	}
	defer process.Close()
	key := process.Keys.SigningKey.GetPublicKey()
	// A coordinator with a new key learns the change that lists it only from the replicas.
	if !protocol.ContainsParty(process.Authority.GetAuthority().Coordinators, key) {
		if protocol.FindPartyByName(process.Genesis.Coordinators, settings.Name) < 0 || process.Keys.RefereeSecret != nil ||
			len(process.Keys.Epochs) > 0 {
			return fmt.Errorf("the genesis lists no coordinator with key %s: check key_file and genesis", key)
		}
		t.Logger.Warn("replicas refuse this key unless `keyforge admin replace-node-key` has listed it", "key", key)
	}
	// The first admissions apply until the leader sends a directory, so that operators connect without delay.
	var admitted []signature.PublicKey
	for _, admission := range process.Genesis.Operators {
		admitted = append(admitted, admission.SigningKey)
	}
	operators.replaceKeys(admitted)

	node := NewNode(Options{
		Genesis: process.Genesis, Loop: process.Loop, Sender: process.Sender, Logger: t.Logger,
		Authority: process.Authority,
		OnDirectory: func(directory *message.Directory) {
			process.ApplyDirectory(directory)
			process.SetOperatorCount(len(directory.Operators))
			for _, removed := range operators.replaceKeys(directory.Operators) {
				process.Endpoint.Disconnect(removed)
			}
		},
	})
	t.SetReadinessCheck(func() error {
		err := errors.New("the coordinator is stopping")
		process.Loop.Do(func() { err = node.CheckReadiness() })
		return err
	})
	process.Run(ctx, node)
	return nil
}

// operatorSet holds the signing keys that may connect. It is safe for concurrent use.
type operatorSet struct {
	keys atomic.Pointer[map[signature.PublicKey]bool]
}

// replaceKeys sets the keys and returns those that it removed.
func (s *operatorSet) replaceKeys(keys []signature.PublicKey) (removed []signature.PublicKey) {
	current := make(map[signature.PublicKey]bool, len(keys))
	for _, key := range keys {
		current[key] = true
	}
	if previous := s.keys.Swap(&current); previous != nil {
		for key := range *previous {
			if !current[key] {
				removed = append(removed, key)
			}
		}
	}
	return removed
}

func (s *operatorSet) authorizePeer(key signature.PublicKey) (transport.Role, error) {
	if keys := s.keys.Load(); keys == nil || !(*keys)[key] {
		return 0, fmt.Errorf("signing key %s is not that of an operator in the pool", key)
	}
	return transport.RoleOperator, nil
}
