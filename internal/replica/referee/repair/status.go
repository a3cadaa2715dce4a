package repair

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func formatExamples(keys plan.KeyGroup) string {
	text := "ledger indices " + strings.Trim(fmt.Sprint(keys.Examples), "[]")
	if keys.Count > uint64(len(keys.Examples)) {
		text += " and others"
	}
	return text
}

func (p *planner) addStatus(replica *status.Replica) {
	p.addFailureStatus(replica)
	p.rotations.addStatus(replica)
	report, isRepairCountKnown, isUnavailableCountKnown := p.margins.getReport()
	if !isRepairCountKnown || !isUnavailableCountKnown {
		replica.AddProblem(status.Notice, "wait for the scan", "the leader is counting the keys that lack holders")
	}
	threshold := p.Genesis.Threshold
	isStalled := p.margins.rescanDelay > minRescanDelay && !p.margins.hasProgress // A whole scan has moved no key.
	progress := "repair is running"
	if isStalled {
		progress = "repair has stalled, so bring offline operators back"
	}
	if keys := report.Unavailable; keys.Count > 0 {
		replica.AddProblem(status.Degraded, "bring offline operators back",
			"%s fewer than %d holders online and cannot sign now: %s",
			protocol.FormatCount(keys.Count, "key has", "keys have"), threshold, formatExamples(keys))
	}
	if count := report.BelowThreshold.Count; count > 0 {
		replica.AddProblem(status.Degraded, "bring lost operators back with their key files",
			"%s fewer than %d holders and cannot be reshared", protocol.FormatCount(count, "key has", "keys have"), threshold)
	}
	if count := report.BelowMargin.Count; count > 0 {
		replica.AddProblem(status.Degraded, progress+"; admit operators if it does not progress",
			"%s fewer than %d live holders", protocol.FormatCount(count, "key has", "keys have"), p.Settings.MinLiveHolders)
	}
	if keys := report.WithoutReplacement; keys.Count > 0 {
		replica.AddProblem(status.Degraded, "admit operators, in a failure domain that these committees have not filled",
			"%s for an eligible replacement: %s", protocol.FormatCount(keys.Count, "key waits", "keys wait"),
			formatExamples(keys))
	}
	if report.Repairable.Count > report.BelowMargin.Count {
		replica.AddProblem(status.Notice, progress+"; keep retiring operators running",
			"%s a departed operator", protocol.FormatCount(report.Repairable.Count-report.BelowMargin.Count,
				"key with enough live holders still names", "keys with enough live holders still name"))
	}
	if keys := report.BlockingRetirement; keys.Count > 0 && isStalled {
		remedy := "bring offline holders and replacements back, or admit operators"
		if report.Unavailable.Count+report.BelowThreshold.Count > 0 || len(p.failures) > 0 {
			remedy = "bring their holders back, or give up those that can never sign again with `keyforge admin exempt-keys`"
		}
		replica.AddProblem(status.Degraded, remedy, "retirements wait for %s not move: %s",
			protocol.FormatCount(keys.Count, "key that does", "keys that do"), formatExamples(keys))
	}
}

func (p *planner) addFailureStatus(replica *status.Replica) {
	var provable, unprovable plan.KeyGroup
	names := make(map[string]bool)
	replica.FailedHolders = make(map[uint64]protocol.IndexSet, len(p.failures))
	for _, issueIndex := range slices.Sorted(maps.Keys(p.failures)) {
		key := p.failures[issueIndex]
		replica.FailedHolders[issueIndex] = key.failed
		if len(key.session.Members)-key.failed.Count() < int(p.Genesis.Threshold) {
			unprovable.AddKey(issueIndex)
			continue
		}
		provable.AddKey(issueIndex)
		for index := range key.failed.All() {
			names[p.GetView().GetRegistry().Operators[key.session.Members[index-1].Operator].Name] = true
		}
	}
	if unprovable.Count > 0 {
		replica.AddProblem(status.Degraded, "restore key files that hold these keys' epochs, or a later referee backup",
			"%s fewer than %d holders that can prove a share: %s",
			protocol.FormatCount(unprovable.Count, "checked key has", "checked keys have"), p.Genesis.Threshold,
			formatExamples(unprovable))
	}
	if provable.Count > 0 {
		replica.AddProblem(status.Degraded, "restore their latest key files, or retire them to move all their keys now",
			"%s failed the possession checks of %s: %s", protocol.FormatNames(slices.Sorted(maps.Keys(names))),
			protocol.FormatCount(provable.Count, "key", "keys"), formatExamples(provable))
	}
}

func (p *planner) addMetrics(query *machine.MetricsQuery) {
	var unprovableCount uint64
	for _, key := range p.failures {
		missing := key.failed
		for offset, member := range key.session.Members {
			if p.GetView().GetRegistry().Operators[member.Operator].IsUnavailable() {
				missing.Add(protocol.Index(offset + 1))
			}
		}
		if len(key.session.Members)-missing.Count() < int(p.Genesis.Threshold) {
			unprovableCount++
		}
	}
	query.AddSample("referee_keys_unprovable",
		"Keys that this leader has checked, and of which fewer online holders than the threshold can prove a share.",
		unprovableCount)
	report, isRepairCountKnown, isUnavailableCountKnown := p.margins.getReport()
	if isUnavailableCountKnown {
		query.AddSample("referee_keys_unavailable", "Keys with fewer online holders than the threshold.",
			report.Unavailable.Count)
	}
	if !isRepairCountKnown {
		return
	}
	query.AddSample("referee_keys_awaiting_repair", "Keys below the repair margin or with a departed member.",
		report.Repairable.Count)
	query.AddSample("referee_keys_below_margin", "Keys below the repair margin that can be reshared.",
		report.BelowMargin.Count)
	query.AddSample("referee_keys_below_threshold", "Keys with fewer holders than the threshold.",
		report.BelowThreshold.Count)
}
