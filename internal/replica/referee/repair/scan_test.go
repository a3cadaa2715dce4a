package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// failingStore fails every scan while err is set.
type failingStore struct {
	*kvtest.Memory
	err error
}

func (s *failingStore) Scan(start, end []byte, visit kv.Visitor) error {
	if s.err != nil {
		return s.err
	}
	return s.Memory.Scan(start, end, visit)
}

func TestScanIsRepeatedAfterAReadError(t *testing.T) {
	for name, changePool := range map[string]func(*ledgertest.Fixture, protocol.OperatorID){
		"retirement": func(f *ledgertest.Fixture, id protocol.OperatorID) {
			f.CommitBody(f.SignAction(&record.Retire{Operator: f.Genesis.Operators[id].Name}))
		},
		"rotation": func(f *ledgertest.Fixture, id protocol.OperatorID) {
			keyring := protocol.NewKeyring(f.Genesis.ClusterID, f.Operators[id].SigningKey, 2, f.Operators[id].Secret)
			f.CommitBody(&record.RegisterEpoch{Operator: id, Keys: keyring.GetEpochKeys()})
		},
	} {
		store, loop := &failingStore{Memory: kvtest.NewMemory()}, new(eventloop.Virtual)
		f := ledgertest.NewFixture(ledgertest.NewCluster(5, 4, 3), store)
		changePool(f, f.IssueKey("vault", group.Ed25519).Session.Members[0].Operator)
		var router *machine.Router
		failureCount, requestCount, readError := 0, 0, errors.New("injected read error")
		router = machine.NewRouter(func(effect machine.Effect) {
			switch effect := effect.(type) {
			case machine.Offload:
				store.err = readError
				effect.Work()
				store.err, readError = nil, nil
				router.RunStep(effect.Done)
			case machine.Fail:
				failureCount++
			case machine.Publish:
				if _, isRequest := effect.Event.(machine.KeyRequested); isRequest {
					requestCount++
				}
			}
		}, func() *ledger.View { return f.GetView() })
		router.StartMachines(&machine.Config{Genesis: f.Genesis, WallClock: time.Now,
			Settings: machine.Settings{MinLiveHolders: 4}}, clockHost{loop: loop},
			func(scope *machine.Scope) { Start(NewContext(scope)) })
		for range 3 {
			router.DeliverEvent(machine.MaintenanceDue{})
			router.DeliverEvent(machine.Tick{})
			loop.Advance(minRescanDelay)
		}
		if failureCount != 1 || requestCount != 1 {
			t.Errorf("%s: %d read errors and %d repairs, expected 1 each", name, failureCount, requestCount)
		}
	}
}

func TestOnlyKeysWithFewHoldersMayDelayClients(t *testing.T) {
	for retiringCount, isBackground := range map[int]bool{1: true, 2: false} {
		f := ledgertest.NewFixture(ledgertest.NewCluster(12, 10, 7), kvtest.NewMemory())
		for _, member := range f.IssueKey("vault", group.Ed25519).Session.Members[:retiringCount] {
			f.CommitBody(f.SignAction(&record.Retire{Operator: f.Genesis.Operators[member.Operator].Name}))
		}
		var requests []machine.KeyRequest
		var router *machine.Router
		router = machine.NewRouter(func(effect machine.Effect) {
			switch effect := effect.(type) {
			case machine.Offload:
				effect.Work()
				router.RunStep(effect.Done)
			case machine.Publish:
				requests = append(requests, *effect.Event.(machine.KeyRequested).KeyRequest)
			}
		}, f.GetView)
		router.StartMachines(&machine.Config{Genesis: f.Genesis, WallClock: time.Now,
			Settings: machine.Settings{MinLiveHolders: 9}}, clockHost{loop: new(eventloop.Virtual)},
			func(scope *machine.Scope) { Start(NewContext(scope)) })
		router.DeliverEvent(machine.MaintenanceDue{})
		router.DeliverEvent(machine.Tick{})
		if len(requests) != 1 || requests[0].IsBackground != isBackground {
			t.Errorf("with %d retiring members, the requests are %+v, expected one with IsBackground %t", retiringCount,
				requests, isBackground)
		}
	}
}

type clockHost struct {
	machine.Host
	loop *eventloop.Virtual
}

func (h clockHost) Now() time.Duration { return h.loop.Now() }
