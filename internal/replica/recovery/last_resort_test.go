package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

func (c *cluster) requireErasedSecrets(expected string) {
	c.Helper()
	if _, err := c.ChooseRecovery(recovery.Request{AcceptsLoss: true}); !errors.Is(err, recovery.ErrErasedSecrets) ||
		!strings.Contains(err.Error(), expected) {
		c.Fatalf("the last resort returned %v, expected ErrErasedSecrets with %q", err, expected)
	}
}

// changeBackupNotices makes the first operatorCount operators report backup, or nothing if that is nil.
func (c *cluster) changeBackupNotices(operatorCount int, backup *record.BackupPrefix) (changeCount *int) {
	changeCount = new(int)
	c.changeMessages(operatorCount, func(m *refereetest.Message) {
		if notice, isNotice := m.Content.(*message.BackupNotice); isNotice {
			*changeCount++
			if m.IsDropped = backup == nil; backup != nil {
				*notice = message.BackupNotice{Backup: *backup, OldestEpoch: 1}
			}
		}
	})
	return changeCount
}

func TestLastResortRefusesALedgerWhoseSecretsAreErased(t *testing.T) {
	c := startCluster(t)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(30 * time.Second)
	latestSize, latest := c.Leader.GetView().Size, c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.Loop.Advance(10 * time.Second)
	for id := range c.Operators {
		c.RestartOperator(protocol.OperatorID(id))
	}
	for reporterCount, lie := range map[int]*record.BackupPrefix{5: {}, 7: {Size: 1 << 40}} {
		c.changeBackupNotices(2, lie)
		c.RestoreBackup(c.backup)
		c.requireErasedSecrets(fmt.Sprintf("recorded backup of %d entries, which %d of 7", latestSize, reporterCount))
	}
	c.Intercept = nil
	c.RestoreBackup(latest)
	c.Recover(recovery.Request{AcceptsLoss: true})
	c.ResetOperators()
	c.AcceptLossAsTenant()
	c.requireService()
}

// Only the key files show that a later backup was recorded.
func TestOperatorsWithoutDataDirectoriesConfirmOnlyALedgerWhoseSecretsTheyHave(t *testing.T) {
	c := startCluster(t)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(30 * time.Second)
	latest := c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.RestoreBackup(c.backup)
	for id := range c.Operators {
		c.EmptyDataDirectory(protocol.OperatorID(id))
	}
	c.Loop.Advance(time.Second)
	c.requireErasedSecrets("7 of 7 operators have erased them")
	c.RestoreBackup(latest)
	c.Recover(recovery.Request{AcceptsLoss: true})
	c.AcceptLossAsTenant()
	c.requireService()
}

func TestLiarsCannotBlockTheLastResortWithABackup(t *testing.T) {
	c := startCluster(t)
	for _, lie := range []*record.BackupPrefix{nil, {Size: 1 << 40}, {Size: 2, Root: protocol.Digest{1}}} {
		changeCount := c.changeBackupNotices(2, lie)
		c.RestoreBackup(c.backup)
		protocoltest.Require(c.ChooseRecovery(recovery.Request{AcceptsLoss: true}))
		c.RequireEqual("the number of false reports", *changeCount, 2*protocol.RefereeCount)
	}
	c.changeBackupNotices(4, nil)
	c.RestoreBackup(c.backup)
	c.requireErasedSecrets("3 of 7 operators confirm that it holds the latest recorded backup, expected 4")
}

func TestAbandonedBackupNeedsOneSignedOverride(t *testing.T) {
	c := startCluster(t)
	c.TakeBackup()
	c.Loop.Advance(time.Second)
	c.RestoreBackup(c.backup)
	c.requireErasedSecrets("which 7 of 7 operators report")
	c.Recover(recovery.Request{AcceptsLoss: true, AcceptsErasedSecrets: true})
	view := c.Leader.GetView()
	recorded := record.GetRecovery(protocoltest.Require(view.GetRecord(view.GetLatestLoss().Index)).Body)
	if !strings.Contains(recorded.Describe(), "erased secrets") {
		t.Fatalf("the administrators %s, expected that they accepted erased secrets", recorded.Describe())
	}
	c.ResetOperators()
	shorter := c.TakeBackup()
	c.Loop.Advance(time.Second)
	c.RestoreBackup(shorter)
	protocoltest.Require(c.ChooseRecovery(recovery.Request{AcceptsLoss: true}))
}

// The last resort retires all witnesses while they are cut off. They return for the next restore, and respond first.
func TestRestoreRefusesABackupFromBeforeALastResortThatReplacedEveryWitness(t *testing.T) {
	c := &cluster{Cluster: refereetest.StartCluster(t, refereetest.Options{OperatorCount: 67})}
	c.Loop.Advance(5 * time.Second)
	c.backup = c.TakeBackup()
	replaced, request := c.Leader.GetView().GetWitnessSet().Members, recovery.Request{AcceptsLoss: true,
		AcceptsErasedSecrets: true}
	for _, id := range replaced {
		request.RetiredOperators = append(request.RetiredOperators, c.Genesis.Operators[id].Name)
	}
	isReplaced := func(key signature.PublicKey) bool {
		return c.findOperator(key) >= 0 && slices.Contains(replaced, protocol.OperatorID(c.findOperator(key)))
	}
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = isReplaced(m.From) || isReplaced(m.To) }
	c.RestoreBackup(c.backup)
	c.Recover(request)
	c.RequireEqual("the size of the new set", len(c.Leader.GetView().GetWitnessSet().Members), 67-len(replaced))
	c.ResetOperators()
	later := c.TakeBackup()
	c.certifyLedger()
	c.DestroyReplicas()
	c.Intercept = func(m *refereetest.Message) {
		if c.findOperator(m.From) >= 0 && !isReplaced(m.From) {
			m.Delay = time.Second
		}
	}
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "lacks the recovery of term")
	c.backup = later
	c.requireMarker(c.restoreBackup())
}

// The witnesses are a minority of the pool, so a last resort can have replaced them without their knowledge.
func TestRestoreNeedsAMajorityOfThePoolToRuleOutALastResort(t *testing.T) {
	c := &cluster{Cluster: refereetest.StartCluster(t, refereetest.Options{OperatorCount: 70})}
	c.Loop.Advance(5 * time.Second)
	c.backup = c.TakeBackup()
	view := c.Leader.GetView()
	members := view.GetWitnessSet().Members
	cutOff := members[:segment.NewQuorum(len(members), 1).DenialCount]
	isCutOff := func(key signature.PublicKey) bool {
		return c.findOperator(key) >= 0 && slices.Contains(cutOff, protocol.OperatorID(c.findOperator(key)))
	}
	request := recovery.Request{AcceptsLoss: true}
	for _, id := range cutOff {
		request.RetiredOperators = append(request.RetiredOperators, c.Genesis.Operators[id].Name)
	}
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = isCutOff(m.From) || isCutOff(m.To) }
	c.RestoreBackup(c.backup)
	c.Recover(request)
	c.ResetOperators()
	later := c.TakeBackup()
	c.certifyLedger()
	c.DestroyReplicas()
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = c.findOperator(m.From) >= 0 && !isCutOff(m.From) }
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, fmt.Sprintf("%d of 70 active operators can show", len(cutOff)), "expected 36")
	c.Intercept, c.backup = nil, later
	c.requireMarker(c.restoreBackup())
}

func TestSegmentOfReplacedReplicaKeysIsNeverTheOnlySource(t *testing.T) {
	c := startCluster(t)
	var replaced []protocol.Party
	var signers []int
	for index, party := range c.Genesis.Referees {
		if index > 0 && c.Replicas[index] != c.Leader && len(signers) < segment.SignerCount {
			signers = append(signers, index)
			replaced = append(replaced, protocol.Party{Name: party.Name, Key: ledgertest.NewParty(party.Name + "-next").Key})
		}
	}
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.Contains(signers, protocol.FindParty(c.Genesis.Referees, m.From)) ||
			slices.Contains(signers, protocol.FindParty(c.Genesis.Referees, m.To))
	}
	c.RequireSuccess(c.SubmitAction(ledgertest.NewVRFKeyChange(c.Genesis.GetAuthority(), "next", replaced...)))
	c.certifyLedger()
	replacementSize := c.certified.Size
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
	c.certifyLedger()
	c.DestroyReplicas()
	restoreWithReplacedSigners := func(witnessCount int) (recovery.Marker, error) {
		c.changeMessages(witnessCount, func(m *refereetest.Message) {
			changeContent(func(page *message.HeaderList) {
				for index := range page.Headers {
					header := &page.Headers[index].Header
					if header.Start.Size < replacementSize {
						continue
					}
					for position, signer := range signers {
						header.Approvals[position] = protocol.Approval{Signer: uint8(signer),
							Signature: protocoltest.NewKey(c.Genesis.Referees[signer].Name).Sign(header.ComputeDigest())}
					}
				}
			})(m)
		})
		return c.restoreBackup()
	}
	marker, err := restoreWithReplacedSigners(7)
	c.requireRefusal(marker, err, "is signed by replaced replica keys")
	c.RequireEqual("the restored size", int(marker.Ledger.Size), int(replacementSize))
	c.requireMarker(restoreWithReplacedSigners(6))
}

// A fence from a fast clock stops every term up to its own, so both recoveries need the --term of the commands.
func TestHigherTermOvercomesAFenceFromAFastClock(t *testing.T) {
	c := startCluster(t)
	c.DestroyReplicas()
	fastTime := c.ReadWallClock().Add(24 * time.Hour)
	restoreInTerm := func(index int, offset uint64) (recovery.Marker, error) {
		return c.RestoreFromWitnesses(index, refereetest.RestoreSource{Backup: c.backup},
			ledgertest.SignCurrentAction(c.Genesis.GetAuthority(), &record.Fence{Term: uint64(fastTime.Unix()) + offset}))
	}
	c.requireMarker(restoreInTerm(0, 0))
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "the fence is outdated", fmt.Sprint("have a later fence, of term ", fastTime.Unix()))
	for index := range 2 {
		c.requireMarker(restoreInTerm(index, 1))
	}
	c.StartReplicas()
	c.Recover(recovery.Request{})
	c.requireService()

	c.RestoreBackup(c.backup)
	c.Recover(recovery.Request{AcceptsLoss: true, Now: fastTime.Add(2 * time.Second)})
	c.RequireEqual("the term", int(c.Leader.GetView().GetTerm()), int(fastTime.Unix())+2)
	c.ResetOperators()
	c.AcceptLossAsTenant()
	c.CreateKeys(c.Leader, 1)
}
