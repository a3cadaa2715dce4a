package refereetest

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// recoveryWitnessingDelay covers the witnesses' wait after a fence, and the next resend of the recovery's segment.
const recoveryWitnessingDelay = segment.LeaseWait + 1500*time.Millisecond

// DestroyReplicas stops all replicas at once, and gives each an empty disk. It returns the old disks.
func (c *Cluster) DestroyReplicas() []replication.Storage {
	disks := slices.Clone(c.storages[:])
	for index, party := range c.Genesis.Referees {
		c.stopReplica(index)
		delete(c.Authorities, party.Name)
		c.storages[index] = newEmptyStorage()
	}
	c.Loop.Advance(time.Minute)
	return disks
}

func (c *Cluster) signAsCurrentAdministrators(action record.Action) *record.SignedAction {
	return ledgertest.SignCurrentAction(c.Authorities[c.Genesis.Operators[0].Name].GetAuthority(), action)
}

// SignFence returns the fence of the current time.
func (c *Cluster) SignFence() *record.SignedAction {
	return c.signAsCurrentAdministrators(&record.Fence{Term: uint64(c.ReadWallClock().Unix())})
}

// RestoreSource selects the ledger from which a restore starts. The zero value is the genesis.
type RestoreSource struct {
	Backup []byte
	Disk   *replication.Storage
}

// RestoreFromWitnesses runs `referee restore --fence` for the stopped replica at index, and replaces its disk.
func (c *Cluster) RestoreFromWitnesses(
	index int, source RestoreSource, fence *record.SignedAction,
) (marker recovery.Marker, result error) {
	c.Helper()
	party, storage := c.Genesis.Referees[index], newEmptyStorage()
	keys := c.KeyFiles[party.Name]
	vaultHashKey := keys.DeriveVaultHashKey()
	if source.Backup != nil {
		c.RequireSuccess(archivetest.RestoreFile(source.Backup, storage.State, c.Genesis, &vaultHashKey))
	}
	rebuilder := protocoltest.Require(ledger.NewRebuilder(storage.State, c.Genesis, &vaultHashKey))
	if source.Disk != nil {
		witnessed := protocoltest.Require(witness.ReadStoredPrefix(source.Disk.Log))
		c.RequireSuccess(recovery.CopyDisk(c.Context(), *source.Disk, witnessed.Boundary, rebuilder))
	}
	isFinished := false
	reader, err := recovery.NewReader(recovery.Options{Rebuilder: rebuilder, Fence: fence,
		Keys: segment.DeriveKeys(keys.DeriveSegmentSecret()), Authority: c.getAuthorityTracker(party.Name),
		Loop: &c.Loop, Sender: sender{c, party.Key}, Timeout: recovery.DefaultTimeout,
		OnFinish: func(finished recovery.Marker, err error) { marker, result, isFinished = finished, err, true }})
	if err != nil {
		return marker, err
	}
	reader.Start()
	c.handlers[party.Key] = reader
	isLinked := make([]bool, len(c.Operators))
	c.WaitUntil("the restore finishes", 10*time.Minute, func() bool {
		for id, n := range c.Operators { // The reader refuses an operator until its ledger has the admission.
			if isLinked[id] {
				continue
			}
			if key := protocoltest.NewKey(c.operatorNames[id]).GetPublicKey(); reader.IsOperator(key) {
				isLinked[id] = true
				reader.HandleConnect(key)
				n.HandleConnect(party.Key)
			}
		}
		return isFinished
	})
	delete(c.handlers, party.Key)
	for _, n := range c.Operators {
		n.HandleDisconnect(party.Key)
	}
	c.RequireSuccess(recovery.CompleteRestore(storage, rebuilder.GetView(), marker))
	c.storages[index] = storage
	return marker, result
}

// StartReplicas starts all stopped replicas on their disks.
func (c *Cluster) StartReplicas() {
	for index, storage := range c.storages {
		c.startReplicaOn(index, storage)
	}
	c.Loop.Advance(time.Second)
}

// ChooseRecovery returns the result of recovery.ChooseLedger for the waiting replicas.
func (c *Cluster) ChooseRecovery(request recovery.Request) (*record.RecoverLedger, error) {
	var replicas []recovery.Replica
	for index, n := range c.Replicas {
		view := n.GetView()
		replicas = append(replicas, recovery.Replica{Name: c.Genesis.Referees[index].Name, Term: view.GetTerm(),
			Ledger: segment.NewBoundary(view.ComputeCheckpoint()), ProveConsistency: view.ProveConsistency,
			Marker: protocoltest.Require(recovery.ReadMarker(c.storages[index]))})
	}
	request.Now = cmp.Or(request.Now, c.ReadWallClock())
	action, sourceIndex, err := recovery.ChooseLedger(replicas, request)
	if err != nil || !action.AcceptsLoss || action.AcceptsErasedSecrets {
		return action, err
	}
	source := c.Replicas[sourceIndex]
	check := protocoltest.Require(recovery.CompareBackups(source.GetView(), source.GetStatus().ReportedBackups))
	return action, check.Verify(int(c.Genesis.CommitteeSize - c.Genesis.Threshold))
}

// Recover runs `referee recover` on the waiting replicas, and returns once all serve.
func (c *Cluster) Recover(request recovery.Request) {
	c.Helper()
	action, err := c.ChooseRecovery(request)
	c.RequireSuccess(err)
	authorization := c.signAsCurrentAdministrators(action)
	for _, n := range c.Replicas {
		c.RequireSuccess(n.Recover(authorization))
	}
	c.WaitUntil("every replica has the recovery", time.Minute, func() bool {
		return !slices.ContainsFunc(c.Replicas, func(n *referee.Node) bool {
			return n.GetView().GetTerm() != action.RestartTerm
		})
	})
	for _, name := range c.operatorNames[min(len(c.operatorNames), len(c.Genesis.Operators)):] {
		key := protocoltest.NewKey(name).GetPublicKey()
		c.connectNode(key, c.Genesis.Referees, c.handlers[key])
	}
	c.WaitUntil("every replica serves", time.Minute, func() bool {
		return !slices.ContainsFunc(c.Replicas, func(n *referee.Node) bool { return n.CheckReadiness() != nil })
	})
	c.WaitForLeader()
	c.Loop.Advance(recoveryWitnessingDelay)
}

// RecoverWithoutLoss destroys the machines of all replicas, and follows docs/disaster-recovery.md. backup may be nil.
func (c *Cluster) RecoverWithoutLoss(backup []byte) {
	c.Helper()
	c.DestroyReplicas()
	fence := c.SignFence()
	for index := range 2 {
		_, err := c.RestoreFromWitnesses(index, RestoreSource{Backup: backup}, fence)
		c.RequireSuccess(err)
	}
	c.StartReplicas()
	c.Recover(recovery.Request{})
}
