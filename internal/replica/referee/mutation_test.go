package referee_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// listFields returns value and every settable value inside it, apart from single bytes.
func listFields(value reflect.Value) (fields []reflect.Value) {
	if value.CanSet() && value.Kind() != reflect.Struct && value.Kind() != reflect.Interface {
		fields = append(fields, value)
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return append(fields, listFields(value.Elem())...)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fields = append(fields, listFields(value.Field(index))...)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && value.Type().Elem() != reflect.TypeFor[byte]():
		for index := range value.Len() {
			fields = append(fields, listFields(value.Index(index))...)
		}
	}
	return fields
}

// mutateValue changes one field of target: to a boundary value, by one bit, or in length.
func mutateValue(random *rand.Rand, target any) {
	fields := listFields(reflect.ValueOf(target))
	if len(fields) == 0 {
		return
	}
	field := fields[random.IntN(len(fields))]
	switch kind := field.Kind(); {
	case field.CanUint():
		values := []uint64{0, field.Uint() + 1, field.Uint() - 1, 5, 65, math.MaxUint64, random.Uint64()}
		field.SetUint(values[random.IntN(len(values))])
	case kind == reflect.Bool:
		field.SetBool(!field.Bool())
	case (field.Type() == reflect.TypeFor[*protocol.SignedDescriptor]() ||
		field.Type() == reflect.TypeFor[*protocol.Dealing]() ||
		field.Type() == reflect.TypeFor[*protocol.DisputeRecord]()) && !field.IsNil(): // No decoder leaves these nil.
		field.Elem().SetZero()
	case kind != reflect.Slice && kind != reflect.Array || field.Len() == 0 || random.IntN(4) == 0:
		field.SetZero()
	case field.Index(0).CanUint() && (kind == reflect.Array || random.IntN(2) == 0):
		element := field.Index(random.IntN(field.Len()))
		element.SetUint(element.Uint() ^ 1<<random.IntN(8))
	case kind == reflect.Slice && random.IntN(2) == 0:
		field.SetLen(random.IntN(field.Len()))
	case kind == reflect.Slice:
		field.Set(reflect.Append(field.Slice3(0, field.Len(), field.Len()), field.Index(0)))
	}
}

func runSeeds(t *testing.T, seedCount uint64, test func(*refereetest.Cluster, *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := refereetest.Options{OperatorCount: 5, Settings: machine.Settings{SampleInterval: time.Second}}
			test(refereetest.StartCluster(t, options), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// sendMutant uses the link of m. All false roots come from one replica, because a replica withdraws, as it must, once
// three peers have sent it one.
func sendMutant(c *refereetest.Cluster, m *refereetest.Message, mutant message.Message) {
	from := m.From
	if _, isRoot := mutant.(*message.RootComparison); isRoot && protocol.ContainsParty(c.Genesis.Referees, from) {
		from = c.Genesis.Referees[0].Key
	}
	c.SendMessage(from, m.To, mutant)
}

// A node that stops, or panics, fails the test.
func TestMutatedMessagesStopNoNode(t *testing.T) {
	runSeeds(t, 8, func(c *refereetest.Cluster, random *rand.Rand) {
		var isInjecting, isDisputed bool
		mutatedTypes := make(map[reflect.Type]bool)
		c.Intercept = func(m *refereetest.Message) {
			if isInjecting || refereetest.HasType[*message.Replication](m) {
				return
			}
			m.IsDropped = isDisputed && m.To == c.Genesis.Operators[0].SigningKey &&
				refereetest.HasType[*message.DisputeUpdate](m)
			isInjecting = true
			for range 2 {
				mutant := protocoltest.Require(message.Decode(message.Append(nil, m.Content)))
				mutateValue(random, mutant)
				if _, err := message.Decode(message.Append(nil, mutant)); err == nil {
					// The mutant precedes the original, and also takes a link that its type does not belong on.
					other := c.Sent[random.IntN(len(c.Sent))]
					sendMutant(c, other, mutant)
					if refereetest.HasType[*message.ReplicaReport](m) { // Lasting reports of full disks stop all sessions.
						c.SendMessage(other.From, other.To, m.Content)
					}
					if random.IntN(8) == 0 || !mutatedTypes[reflect.TypeOf(mutant)] {
						sendMutant(c, m, mutant)
					}
					mutatedTypes[reflect.TypeOf(mutant)] = true
				}
			}
			isInjecting = false
		}
		for index := range 8 {
			isDisputed = index%2 == 1
			c.StartCreate(c.Replicas[index%len(c.Replicas)], fmt.Sprint("vault-", index))
			c.StartReshare(c.Leader, fmt.Sprint("vault-", index/2), 0)
			c.Loop.Advance(1500 * time.Millisecond)
		}
		c.Intercept = nil
		c.Loop.Advance(30 * time.Second)
		c.WaitForLeader()
		c.CreateKeys(c.Leader, 1)
		c.RequireEqual("the number of verdicts", len(c.Leader.GetView().Registry.Verdicts), 0)
		if len(mutatedTypes) < 20 {
			c.Fatalf("%d message types were mutated, expected at least 20", len(mutatedTypes))
		}
	})
}

func TestMutatedRecordsStopNoNode(t *testing.T) {
	runSeeds(t, 8, func(c *refereetest.Cluster, random *rand.Rand) {
		proposeCommand := func(encoded []byte) {
			c.RequireSuccess(c.Leader.GetReplica().Propose(encoded, func(any, error) {}))
			c.Loop.Advance(30 * time.Millisecond)
		}
		var submission *message.SessionResult
		var runner signature.PublicKey
		c.Intercept = func(m *refereetest.Message) {
			m.IsDropped = refereetest.HasType[*message.SessionResult](m)
			if m.IsDropped {
				submission, runner = m.Content.(*message.SessionResult), m.From
			}
		}
		const vaultCount = 12
		for index := range vaultCount {
			submission = nil
			c.StartCreate(c.Leader, fmt.Sprint("vault-", index))
			c.WaitUntil("a result is submitted", 5*time.Second, func() bool { return submission != nil })
			view := c.Leader.GetView()
			descriptor := protocoltest.Require(view.GetDescriptor(protocoltest.Require(view.FindSession(submission.SessionID))))
			key := new(protocol.KeyRecord)
			c.RequireSuccess(wire.Decode(wire.Encode(&submission.Record), key))
			var recoveryData *protocol.RecoveryData
			if index%2 == 0 {
				recoveryData = &protocol.RecoveryData{Groups: []protocol.RecoveryDataGroup{{Dealers: 1, Recipients: 2}}}
				key.Dispute = &protocol.DisputeRecord{RecoveryDataDigest: recoveryData.ComputeDigest(),
					Receipts: []protocol.Receipt{{Dealer: 1, Recipients: protocol.IndexSet(random.Uint64())}}}
			}
			switch index / 2 {
			case 0:
				clear(key.Commitments[random.IntN(len(key.Commitments)/2):])
			case 1:
				key.Commitments = key.Commitments[:random.IntN(40)]
			case 2:
				key.PublicKey = key.PublicKey[:index%2]
			default:
				mutateValue(random, key)
			}
			command := state.NewCommand(c.ReadWallClock(), &record.Issue{SessionID: descriptor.SessionID, Key: *key})
			command.RecoveryData = recoveryData
			proposeCommand(wire.Encode(command))
			c.Leader.HandleMessage(runner, submission) // Otherwise the leader stops assigning sessions to followers.
		}
		c.Intercept = nil
		proposeCommand([]byte{record.FormatVersion + 1})
		for index := range c.Leader.GetView().Size {
			command := new(state.Command)
			entry := protocoltest.Require(c.Leader.GetView().GetEntry(index))
			c.RequireSuccess(wire.Decode(slices.Clone(entry), &command.Record))
			mutateValue(random, command.Body)
			proposeCommand(wire.Encode(command))
		}
		for index := range vaultCount {
			c.StartReshare(c.Leader, fmt.Sprint("vault-", index), 0)
			c.Leader.CheckKey(c.GetOwner(fmt.Sprint("vault-", index)), nil, func(machine.CheckResult, error) {})
		}
		c.Loop.Advance(20 * time.Second)
		c.RestartReplica(c.Leader)
		c.Loop.Advance(20 * time.Second)
		c.WaitForLeader()
		c.CreateKeys(c.Leader, 1)
	})
}
