package erasure

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// addProblems reports each stage that a rotation has not passed.
func (n *notifier) addProblems(report *status.Replica) {
	var unrotated, unconfirmed, withoutBackup, neededKeyFiles []string
	var outdatedShareCount, shareCount int64
	for id, epochs := range n.states {
		operator := n.operators[id]
		if operator.Status == state.StatusRetired && (len(operator.Epochs) > 0 || epochs.NextErasedEpoch > 0) {
			neededKeyFiles = append(neededKeyFiles, operator.Name)
		}
		if !operator.IsDrawable() {
			continue
		}
		current := operator.GetCurrentEpoch()
		if current.Keys.Epoch < epochs.RequiredEpoch {
			unrotated = append(unrotated, operator.Name)
		}
		for _, epoch := range operator.Epochs {
			shareCount += epoch.GetKeyCount()
			if epoch.Keys.Epoch < epochs.RequiredEpoch {
				outdatedShareCount += epoch.GetKeyCount()
			}
		}
		if epochs.UnconfirmedKeyCount > 0 {
			unconfirmed = append(unconfirmed, operator.Name)
		}
		if epochs.NeedsBackup {
			withoutBackup = append(withoutBackup, operator.Name)
		}
	}
	addOperators := func(names []string, singularVerb, pluralVerb, description, remedy string) {
		if len(names) > 0 {
			report.AddProblem(status.Degraded, remedy, "%s %s: %s",
				protocol.FormatCount(len(names), "operator "+singularVerb, "operators "+pluralVerb), description,
				protocol.FormatNames(names))
		}
	}
	addOperators(unrotated, "has", "have", "not registered the epoch that the pool's rotation requires",
		"each does so once it reaches three replicas; if that lasts, ask its owner to run `keyforge operator status`")
	if outdatedShareCount > 0 {
		report.AddProblem(status.Degraded,
			"wait for the reshares, and keep `keyforge referee backup --output DIRECTORY --follow` running",
			"the pool's rotation has moved %d of %d shares", shareCount-outdatedShareCount, shareCount)
	}
	addOperators(unconfirmed, "keeps", "keep",
		"a retired epoch secret until the new members of its keys confirm their shares",
		"if that lasts, bring offline operators back")
	addOperators(withoutBackup, "has", "have",
		"a retired epoch whose erasure is not certified until a backup covers its reshares",
		"run `keyforge referee backup --output DIRECTORY`, and keep that archive; "+
			"restart or revoke any archivist whose archive has stopped")
	if len(neededKeyFiles) > 0 {
		report.AddProblem(status.Notice, "once their keys have moved, run `keyforge referee backup --output DIRECTORY`",
			"%s until a recorded backup covers the reshares: %s", protocol.FormatCount(len(neededKeyFiles),
				"retired operator must keep its key file", "retired operators must keep their key files"),
			protocol.FormatNames(neededKeyFiles))
	}
	if n.IsLeader(n.ReplicaIndex) && n.proposedIndex > n.certifiedIndex {
		report.AddProblem(status.Degraded, "if that lasts, bring offline replicas back",
			"operators keep retired epoch secrets until %d replicas certify ledger index %d", record.ErasureQuorum,
			n.proposedIndex)
	}
}
