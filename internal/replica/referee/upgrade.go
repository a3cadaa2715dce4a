package referee

import (
	"fmt"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// While the ledger is below protocol.LatestVersion, a replica serves reads, and a leader starts none of its machines
// and commits only the selection of that version. Until then, restarting the previous release rolls back.
// See journal/upgrade-to-version-6.md.

const (
	// minUpgradedPercent of the live operators must be connected, unless the administrators override it.
	minUpgradedPercent = 95
	// probeLifetime is the time for which a probe shows that its node has installed this release.
	probeLifetime = 15 * time.Second

	previousReleaseRemedy = "follow docs/upgrading.md, and keep every data directory"
)

var errUpgradePending = refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
	"the referee commits nothing else until `keyforge admin set-protocol-version %d` completes its upgrade",
	protocol.LatestVersion)

func (n *Node) isUpgradePending() bool {
	return n.GetView().GetProtocolVersion() < protocol.LatestVersion
}

// startUpgrade subscribes the steps of an upgrade.
func (n *Node) startUpgrade() {
	machine.HandleEvent(n.process, n.addUpgradeProblems)
	machine.HandleEvent(n.process, func(machine.Committed) {
		if n.term == nil && n.process.IsLeader(n.config.ReplicaIndex) {
			n.process.Defer(n.startTerm)
		}
	})
}

// RecordProbe notes that the operator or coordinator with the node ID key has installed this release.
func (n *Node) RecordProbe(key signature.PublicKey) { n.probeTimes[key] = n.options.Loop.Now() }

func (n *Node) hasInstalledRelease(key signature.PublicKey) bool {
	probeTime, hasProbed := n.probeTimes[key]
	return n.connected[key] || hasProbed && n.options.Loop.Now()-probeTime < probeLifetime
}

func (n *Node) runsPreviousRelease(key signature.PublicKey) bool {
	return n.options.RunsPreviousRelease != nil && n.options.RunsPreviousRelease(key)
}

func (n *Node) listPreviousReleaseReplicas() (names []string) {
	for _, party := range n.config.Genesis.Referees {
		if n.runsPreviousRelease(party.Key) {
			names = append(names, party.Name)
		}
	}
	return names
}

// checkUpgrade refuses every record that must not precede the selection. A recovery needs its own records first.
func (n *Node) checkUpgrade(body record.Body) error {
	if !n.isUpgradePending() || n.restoration.isPending {
		return nil
	}
	if signed, isAction := body.(*record.SignedAction); isAction {
		if selection, isSelection := signed.Action.(*record.SetProtocolVersion); isSelection &&
			selection.Version == protocol.LatestVersion {
			return nil
		}
	}
	return errUpgradePending
}

// CheckSelectionConditions refuses the selection of protocol.LatestVersion until the cluster can continue under it, and
// an archive holds the entries that no witness stores. isForced skips only conditions whose failure stalls the cluster
// until more nodes connect, and so neither the witnesses' confirmation nor the archive. A ledger with witnesses needs
// no archive, because that lacks its unwitnessed entries, which are witnessed only after the selection.
func (n *Node) CheckSelectionConditions(isForced bool) error {
	if !n.IsLeading() {
		return refusal.ErrNotLeader
	} else if !n.isUpgradePending() {
		return nil
	}
	unmet := n.checkWitnessConnections(isForced)
	if refused := n.witnessCondition.Load().SelectionRefusal; refused != nil {
		unmet = append(unmet, refused.Message)
	}
	if local, size := n.GetStatus(), n.GetView().Size; local.ArchiveSize < size && !n.GetView().Rules.WitnessesEntries {
		unmet = append(unmet, fmt.Sprintf("an archive has reported %d of the %d ledger entries to the leader, so run "+
			"`keyforge referee backup --output DIRECTORY --follow` with a profile that has the endpoint of %s",
			local.ArchiveSize, size, local.Name))
	}
	if !isForced {
		unmet = append(unmet, n.checkOptionalConditions()...)
	}
	if len(unmet) == 0 {
		return nil
	}
	return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
		"protocol version %d is not selected yet: %s", protocol.LatestVersion, strings.Join(unmet, "; "))
}

// checkWitnessConnections returns the unmet condition on the selection's witness set, if any. Unless isForced, the
// connected witnesses must suffice even if the tolerated number of them is faulty. A small set has no witness beyond
// that number, so minUpgradedPercent of its live holders suffice as well.
func (n *Node) checkWitnessConnections(isForced bool) (unmet []string) {
	view, genesis := n.GetView(), n.config.Genesis
	members := view.SelectFullWitnessSet()
	if len(members) == 0 {
		return []string{"no operator can be a witness"}
	}
	var missing []string
	liveCount := 0
	for _, id := range members {
		operator := view.Registry.Operators[id]
		if !n.connected[operator.SigningKey] {
			missing = append(missing, operator.Name)
		}
		if operator.IsLiveHolder() {
			liveCount++
		}
	}
	quorum := segment.NewQuorum(len(members), int(genesis.CommitteeSize-genesis.Threshold))
	defaultCount := min(quorum.AcknowledgementCount+quorum.FaultCount,
		max((minUpgradedPercent*liveCount+99)/100, quorum.AcknowledgementCount))
	requiredCount := defaultCount
	if isForced {
		requiredCount = quorum.AcknowledgementCount
	}
	if connectedCount := len(members) - len(missing); connectedCount < requiredCount {
		unmet = append(unmet, fmt.Sprintf("%d of %d witnesses are connected, expected %d, or %d with --force, missing: %s",
			connectedCount, len(members), defaultCount, quorum.AcknowledgementCount, protocol.FormatNames(missing)))
	}
	return unmet
}

// checkOptionalConditions returns the unmet conditions that the administrators can override.
func (n *Node) checkOptionalConditions() (unmet []string) {
	if n.countConnectedCoordinators() == 0 {
		unmet = append(unmet, "no coordinator is connected")
	}
	missing, liveCount := n.listMissingOperators(func(key signature.PublicKey) bool { return n.connected[key] })
	if connectedCount := liveCount - len(missing); 100*connectedCount < minUpgradedPercent*liveCount {
		unmet = append(unmet, fmt.Sprintf("%d of %d operators are connected, expected %d%%, missing: %s", connectedCount,
			liveCount, minUpgradedPercent, protocol.FormatNames(missing)))
	}
	return unmet
}

// listMissingOperators returns the names of the live holders for whose key isPresent is false, and the number of all.
func (n *Node) listMissingOperators(isPresent func(signature.PublicKey) bool) (names []string, liveCount int) {
	for _, operator := range n.GetView().Registry.Operators {
		if operator.IsLiveHolder() {
			if liveCount++; !isPresent(operator.SigningKey) {
				names = append(names, operator.Name)
			}
		}
	}
	return names, liveCount
}

func (n *Node) addUpgradeProblems(replica *status.Replica) {
	// An emptied disk holds the genesis, whose version says nothing about the cluster's.
	if !n.isUpgradePending() || n.GetView().Size == 1 && !n.IsLeading() {
		return
	}
	missing, nodeCount := n.listMissingOperators(n.hasInstalledRelease)
	for _, party := range n.config.Genesis.Coordinators {
		if nodeCount++; !n.hasInstalledRelease(party.Key) {
			missing = append(missing, party.Name)
		}
	}
	installations := fmt.Sprintf("%d of %d operators and coordinators have installed it", nodeCount-len(missing),
		nodeCount)
	if len(missing) > 0 {
		installations += "; missing: " + strings.Join(missing, ", ")
	}
	replica.AddProblem(status.Blocking,
		fmt.Sprintf("restart all replicas on this release, and submit `keyforge admin set-protocol-version %d`",
			protocol.LatestVersion),
		"the ledger is at protocol version %d, and this release runs only version %d; %s",
		n.GetView().GetProtocolVersion(), protocol.LatestVersion, installations)
}
