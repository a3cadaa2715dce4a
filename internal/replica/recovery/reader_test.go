package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// cluster has a backup that lacks the certified ledger's last keys.
type cluster struct {
	*refereetest.Cluster
	backup    []byte
	certified *record.Checkpoint
}

// startCluster starts seven witnesses: f is 2, W and X are 5, and k is 1.
func startCluster(t *testing.T) *cluster {
	return startClusterWith(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
}

func startClusterWith(t *testing.T, options refereetest.Options) *cluster {
	c := &cluster{Cluster: refereetest.StartCluster(t, options)}
	c.CreateKeys(c.Leader, 1)
	c.backup = c.TakeBackup()
	c.CreateKeys(c.Leader, 3)
	c.certifyLedger()
	return c
}

func (c *cluster) certifyLedger() {
	c.Helper()
	c.certified = nil
	checkpoint := c.Leader.GetView().ComputeCheckpoint()
	c.Leader.RequestCertification(checkpoint.Size, record.CertificationQuorum, func(_ *ledger.CertifiedLog, err error) {
		c.RequireSuccess(err)
		c.certified = checkpoint
	})
	c.WaitUntil("the ledger is certified", 5*time.Second, func() bool { return c.certified != nil })
}

// findOperator returns the index of key in the genesis, or -1.
func (c *cluster) findOperator(key signature.PublicKey) int {
	return slices.IndexFunc(c.Genesis.Operators, func(a protocol.Admission) bool { return a.SigningKey == key })
}

// changeMessages passes change each message from the first operatorCount operators.
func (c *cluster) changeMessages(operatorCount int, change func(*refereetest.Message)) {
	c.Intercept = func(m *refereetest.Message) {
		if index := c.findOperator(m.From); index >= 0 && index < operatorCount {
			change(m)
		}
	}
}

func (c *cluster) restoreBackup() (recovery.Marker, error) {
	c.DestroyReplicas()
	return c.RestoreFromWitnesses(0, refereetest.RestoreSource{Backup: c.backup}, c.SignFence())
}

// requireMarker requires a proven ledger that holds at least the certified entries.
func (c *cluster) requireMarker(marker recovery.Marker, err error) {
	c.Helper()
	c.RequireSuccess(err)
	prefix, err := c.LoadDurableView(0).ComputePrefixCheckpoint(c.certified.Size)
	if err != nil || prefix.Root != c.certified.Root || marker.Term == 0 {
		c.Fatalf("the marker is %+v, expected a term and the %d certified entries; error: %v", marker, c.certified.Size, err)
	}
}

func (c *cluster) requireRefusal(marker recovery.Marker, err error, expectedTexts ...string) {
	c.Helper()
	for _, expected := range expectedTexts {
		if !errors.Is(err, recovery.ErrUnprovable) || !strings.Contains(err.Error(), expected) || marker.Term != 0 {
			c.Fatalf("the marker is %+v and the error %v, expected no term and a refusal with %q", marker, err, expected)
		}
	}
}

// requireService requires that the recovered ledger extends the certified one, and issues keys.
func (c *cluster) requireService() {
	c.Helper()
	for _, n := range c.Replicas {
		prefix, err := n.GetView().ComputePrefixCheckpoint(c.certified.Size)
		if err != nil || prefix.Root != c.certified.Root {
			c.Fatalf("the recovered ledger lacks the %d certified entries; error: %v", c.certified.Size, err)
		}
	}
	c.CreateKeys(c.Leader, 1)
	c.certifyLedger()
}

func TestRecoveryLosesNothing(t *testing.T) {
	for name, options := range map[string]refereetest.Options{
		"whole copies": {CommitteeSize: 7, Threshold: 5}, "three pieces": {OperatorCount: 13},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWith(t, options)
			for _, backup := range [][]byte{c.backup, nil, c.backup} {
				c.RecoverWithoutLoss(backup)
				c.requireService()
			}
			header := refereetest.ListSent[*message.SegmentPiece](c.Cluster)[0].Header
			c.RequireEqual("the number of data pieces", int(header.DataPieceCount), map[string]int{"whole copies": 1,
				"three pieces": 3}[name])
		})
	}
}

func TestRestoreFollowsAChangeOfTheWitnessSet(t *testing.T) {
	c := startCluster(t)
	for index := range 7 {
		name := fmt.Sprint("later-", index)
		c.AdmitOperator(name)
		c.Loop.Advance(5 * time.Second)
		c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[index].Name, Immediate: true}))
	}
	c.CreateKeys(c.Leader, 2)
	c.certifyLedger()
	if members := c.Leader.GetView().GetWitnessSet().Members; slices.Min(members) < 7 {
		t.Fatalf("the witnesses are %v, expected none of the genesis", members)
	}
	c.RecoverWithoutLoss(c.backup)
	c.requireService()
}

func TestRestoreToleratesLyingWitnesses(t *testing.T) {
	for name, change := range map[string]func(*refereetest.Message) bool{
		"silence":         func(m *refereetest.Message) bool { m.IsDropped = true; return true },
		"omitted headers": changeContent(func(page *message.HeaderList) { page.Headers = nil }),
		"endless listing": changeContent(func(page *message.HeaderList) {
			page.IsComplete, page.NextCursor = false, page.Request.Cursor+1
		}),
		"forged header": changeContent(func(page *message.HeaderList) {
			for index := range page.Headers {
				page.Headers[index].Header.End.Size += 1000
			}
		}),
		"header of the fence's term": changeContent(func(page *message.HeaderList) {
			for index := range page.Headers {
				page.Headers[index].Header.Term = page.Term
			}
		}),
		"later term":       changeContent(func(response *message.FenceResponse) { response.Term++ }),
		"later checkpoint": changeContent(func(response *message.FenceResponse) { response.Checkpoint.Size += 1000 }),
		"forged recovery": changeContent(func(response *message.FenceResponse) {
			response.Recovery = &record.CertifiedEntry{Checkpoint: response.FirstCheckpoint, Entry: []byte{1}}
		}),
		"corrupt pieces": changeContent(func(chunk *message.PieceChunk) { chunk.Data[len(chunk.Data)/2]++ }),
		"withheld pieces": func(m *refereetest.Message) bool {
			m.IsDropped = refereetest.HasType[*message.PieceChunk](m)
			return m.IsDropped
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, lieCount := startCluster(t), 0
			c.DestroyReplicas()
			c.changeMessages(2, func(m *refereetest.Message) {
				m.Delay /= 2 // The liars are the first holders of each segment.
				if change(m) {
					lieCount++
				}
			})
			c.requireMarker(c.restoreBackup())
			if lieCount == 0 {
				t.Fatal("no message was changed")
			}
		})
	}
}

func changeContent[M message.Message](change func(M)) func(*refereetest.Message) bool {
	return func(m *refereetest.Message) bool {
		content, hasType := m.Content.(M)
		if hasType {
			change(content)
		}
		return hasType
	}
}

func TestRestoreRepeatsLostRequests(t *testing.T) {
	c, messageCount := startCluster(t), 0
	c.DestroyReplicas()
	c.Intercept = func(m *refereetest.Message) {
		messageCount++
		m.IsDropped = messageCount%3 == 0
	}
	c.requireMarker(c.restoreBackup())
}

// Operators 5 and 6 never store the last segment, and operators 0 and 1 deny it. So only three witnesses show it.
func TestRestoreWaitsForTheOnlyHoldersOfAnAcknowledgedSegment(t *testing.T) {
	c := startCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = c.findOperator(m.To) >= 5 }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("last")}))
	c.certifyLedger()
	c.DestroyReplicas()
	restoreWithout := func(isAbsent func(index int, m *refereetest.Message) bool) (recovery.Marker, error) {
		c.changeMessages(7, func(m *refereetest.Message) {
			index := c.findOperator(m.From)
			if page, isPage := m.Content.(*message.HeaderList); isPage && index < 2 {
				page.Headers = slices.DeleteFunc(page.Headers, func(listed message.ListedHeader) bool {
					return listed.Header.End.Size >= c.certified.Size
				})
			}
			m.IsDropped = index >= 2 && index < 5 && isAbsent(index, m)
		})
		return c.restoreBackup()
	}
	marker, err := restoreWithout(func(int, *refereetest.Message) bool { return true })
	c.requireRefusal(marker, err, "4 of 7 witnesses", "expected 5", "have not responded: ", c.Genesis.Operators[2].Name)
	marker, err = restoreWithout(func(_ int, m *refereetest.Message) bool {
		return refereetest.HasType[*message.PieceChunk](m)
	})
	c.requireRefusal(marker, err, "may be acknowledged, and witnesses have returned 0 of the 1 pieces")
	c.requireMarker(restoreWithout(func(index int, _ *refereetest.Message) bool { return index != 4 }))
}

func TestEmptiedStoresDenyNothing(t *testing.T) {
	c := startCluster(t)
	c.DestroyReplicas()
	for id := range 3 {
		c.EmptyWitnessStore(protocol.OperatorID(id))
	}
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "4 of 7 witnesses", "because they are new or have deleted older segments")
	if marker.Ledger.Size < c.certified.Size {
		t.Fatalf("the refused ledger has %d entries, expected the %d that four stores hold", marker.Ledger.Size,
			c.certified.Size)
	}
	c.StartReplicas()
	if _, err := c.ChooseRecovery(recovery.Request{}); !errors.Is(err, recovery.ErrTooFewMarkers) {
		t.Fatalf("a recovery without loss returned %v, expected ErrTooFewMarkers", err)
	}
	c.Recover(recovery.Request{AcceptsLoss: true})
	c.AcceptLossAsTenant()
	c.requireService()
}

// Every store claims to begin at the end of the ledger, as after a deletion that has spared the listed pieces.
func TestUncoveredEntriesNeedACertifiedCheckpoint(t *testing.T) {
	c := startCluster(t)
	c.Loop.Advance(5 * time.Second)
	first, anchor := &segment.Position{Index: c.Leader.GetView().Size}, record.Checkpoint{}
	c.Leader.RequestCertification(first.Index, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		c.RequireSuccess(err)
		anchor = protocoltest.Require(log.ProveEntry(first.Index - 1)).Checkpoint
	})
	c.Loop.Advance(time.Second)
	var shown record.Checkpoint
	c.changeMessages(7, func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.FenceResponse:
			content.FirstCheckpoint, content.Checkpoint = shown, record.Checkpoint{}
		case *message.HeaderList:
			content.FirstPosition = first
		}
	})
	shown, shown.Approvals = anchor, anchor.Approvals[:2]
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "certified checkpoints confirm only")
	shown = anchor
	c.requireMarker(c.restoreBackup())
}

func TestRestoreRefusesALedgerThatLacksTheCheckpointsOfThreeOperators(t *testing.T) {
	c := startCluster(t)
	c.changeMessages(3, func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.FenceResponse); isResponse {
			response.Checkpoint.Size += 1000
		}
	})
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "lacks the checkpoints of")
}

func TestRestoreRefusesAUsedOrUnsignedFence(t *testing.T) {
	c := startCluster(t)
	earlier := c.SignFence()
	c.RecoverWithoutLoss(c.backup)
	used := c.SignFence()
	used.Action.(*record.Fence).Term = c.Leader.GetView().GetTerm()
	c.DestroyReplicas()
	unsigned := c.SignFence()
	unsigned.Approvals = nil
	used = ledgertest.SignCurrentAction(c.Genesis.GetAuthority(), used.Action)
	for expected, fence := range map[string]*record.SignedAction{"have a later fence": earlier, "already used": used,
		"refused the fence": unsigned} {
		marker, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{Backup: c.backup}, fence)
		c.requireRefusal(marker, err, expected)
		if isOutdated := errors.Is(err, recovery.ErrOutdatedFence); isOutdated != (fence != unsigned) {
			t.Fatalf("the error %q wraps ErrOutdatedFence: %t, expected that only for a signed fence", err, isOutdated)
		}
		if blamesSigners := errors.Is(err, recovery.ErrFenceSigners); blamesSigners != (fence == unsigned) {
			t.Fatalf("the error %q wraps ErrFenceSigners: %t, expected that only for an unsigned fence", err, blamesSigners)
		}
	}
	c.requireMarker(c.restoreBackup())
}

func TestRestoreNamesAWrongRefereeSecret(t *testing.T) {
	c := startCluster(t)
	c.DestroyReplicas()
	name := c.Genesis.Referees[0].Name
	c.KeyFiles[name] = &identity.KeyFile{SigningKey: c.KeyFiles[name].SigningKey, RefereeSecret: &identity.Secret{1}}
	marker, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{}, c.SignFence())
	if err == nil || !strings.Contains(err.Error(), "does not decrypt") || marker.Term != 0 {
		t.Fatalf("the marker is %+v and the error %v, expected no term and a failed decryption", marker, err)
	}
}

// The stores begin after the backup, so only the disk's witnessed entries close the gap. Its later entry is dropped.
func TestSurvivingDiskSuppliesOnlyItsWitnessedEntries(t *testing.T) {
	c := startCluster(t)
	for id := range 7 {
		c.EmptyWitnessStore(protocol.OperatorID(id))
		c.Loop.Advance(3 * time.Second)
	}
	c.CreateKeys(c.Leader, 1)
	c.certifyLedger()
	c.Loop.Advance(time.Second)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("unwitnessed")}))
	diskSize, disk := c.Leader.GetView().Size, c.DestroyReplicas()[slices.Index(c.Replicas, c.Leader)]
	c.Intercept = nil
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "0 of 7 witnesses")
	marker, err = c.RestoreFromWitnesses(0, refereetest.RestoreSource{Disk: &disk}, c.SignFence())
	c.requireMarker(marker, err)
	c.RequireEqual("the restored size", int(marker.Ledger.Size), int(diskSize)-1)
}

func TestRestoreAfterTheLastResortTakesItsBranch(t *testing.T) {
	c := startCluster(t)
	abandoned := c.TakeBackup()
	c.RestoreBackup(c.backup)
	c.AcceptLoss()
	c.certifyLedger()
	c.DestroyReplicas()
	marker, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{Backup: abandoned}, c.SignFence())
	c.requireRefusal(marker, err, "lacks the recovery of term")
	c.requireMarker(c.restoreBackup())
}

func TestSecondDisasterAtEachStepOfARecoveryLosesNothing(t *testing.T) {
	for _, milliseconds := range []int{0, 5, 10, 20, 100, 200, 400, 700, 1000, 1500, 2500} {
		delay := time.Duration(milliseconds) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := startCluster(t)
			c.DestroyReplicas()
			fence := c.SignFence()
			for index := range 2 {
				protocoltest.Require(c.RestoreFromWitnesses(index, refereetest.RestoreSource{Backup: c.backup}, fence))
			}
			c.StartReplicas()
			action := protocoltest.Require(c.ChooseRecovery(recovery.Request{}))
			for _, n := range c.Replicas {
				c.RequireSuccess(n.Recover(ledgertest.SignCurrentAction(c.Genesis.GetAuthority(), action)))
			}
			c.Loop.Advance(delay)
			c.RecoverWithoutLoss(c.backup)
			c.requireService()
		})
	}
}

// A restart makes a replica forget the rebuild, and the repetition has the same term.
func TestRepeatedRecoveryCompletesAfterARestart(t *testing.T) {
	for _, milliseconds := range []int{0, 2, 5, 8, 12, 20, 100} {
		delay := time.Duration(milliseconds) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := startCluster(t)
			c.DestroyReplicas()
			fence := c.SignFence()
			for index := range 2 {
				protocoltest.Require(c.RestoreFromWitnesses(index, refereetest.RestoreSource{Backup: c.backup}, fence))
			}
			c.StartReplicas()
			action := protocoltest.Require(c.ChooseRecovery(recovery.Request{}))
			for _, n := range c.Replicas {
				c.RequireSuccess(n.Recover(ledgertest.SignCurrentAction(c.Genesis.GetAuthority(), action)))
			}
			c.Loop.Advance(delay)
			c.RestartAllReplicas()
			c.Loop.Advance(15 * time.Second)
			if c.Replicas[0].GetView().GetTerm() == 0 {
				c.Recover(recovery.Request{})
			}
			c.WaitForLeader()
			c.requireService()
		})
	}
}

// The last resort continues a disk whose last entry was never witnessed, and its own record is not witnessed either.
func TestDiskOfAnUnwitnessedLastResortSuppliesNoUnwitnessedEntry(t *testing.T) {
	c := startCluster(t)
	c.Loop.Advance(time.Second)
	witnessedSize, leader := c.Leader.GetView().Size, slices.Index(c.Replicas, c.Leader)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("unwitnessed")}))
	for offset := range 3 {
		c.ReplaceDisk((leader + 1 + offset) % protocol.RefereeCount)
	}
	c.RestartAllReplicas()
	c.Loop.Advance(2 * time.Second)
	c.AuthorizeRecovery(c.Replicas[leader].GetView().ComputeCheckpoint())
	c.WaitForLeader()
	c.Loop.Advance(time.Second)
	c.RequireEqual("the index of the last resort", int(c.Replicas[leader].GetView().GetLatestLoss().Index),
		int(witnessedSize)+1)
	disk := c.DestroyReplicas()[leader]
	c.Intercept = nil
	marker, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{Disk: &disk}, c.SignFence())
	c.requireMarker(marker, err)
	c.RequireEqual("the restored size", int(marker.Ledger.Size), int(witnessedSize))
}
