package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var cheatTime = time.Unix(1000, 0)

// newEjectionAudit describes a correct run: operator-1 cheats operator-2 in the first key's session,
// and is ejected 10 s later, before that key is issued.
func newEjectionAudit() *EjectionAudit {
	keys := newFixture().keys
	for _, key := range keys {
		key.Qualified = key.Qualified[1:]
	}
	return &EjectionAudit{
		Keys:          keys,
		Verdicts:      []client.Verdict{{LedgerIndex: 9, Operator: "operator-1"}},
		ObservedTimes: map[string]time.Time{"operator-1": cheatTime.Add(10 * time.Second)},
		Events: []cheat.Event{{Time: cheatTime, Stage: cheat.StageDelivered, Node: "operator-1", Behavior: cheat.InvalidShare,
			SessionID: keys[0].SessionID, Victims: []string{"operator-2"}}},
		Outages: make(Outages),
	}
}

func TestEjectionAuditDetectsPlantedBugs(t *testing.T) {
	type mutation = func(*EjectionAudit)
	removeVerdict := func(a *EjectionAudit) { a.Verdicts = nil }
	disconnectVictim := func(a *EjectionAudit) {
		a.Outages["operator-2"] = []Outage{{Start: cheatTime, End: cheatTime.Add(time.Second)}}
	}
	qualifyCheater := func(a *EjectionAudit) {
		a.Keys[0].Qualified, a.Verdicts[0].LedgerIndex = append(a.Keys[0].Qualified, 1), a.Keys[0].LedgerIndex+5
	}
	withholdEvidence := func(culprit string, delay time.Duration) mutation {
		return func(a *EjectionAudit) {
			a.Events = append(a.Events, cheat.Event{Time: cheatTime.Add(delay), Behavior: cheat.LyingReplica,
				Attack: cheat.DeleteEvidenceAttack, Victims: []string{culprit}})
		}
	}
	for name, test := range map[string]struct {
		mutations []mutation
		violation string
	}{
		"no bug":                         {nil, ""},
		"cheater not ejected":            {[]mutation{removeVerdict}, "operator-1 was not ejected"},
		"cheat never reached its victim": {[]mutation{removeVerdict, disconnectVictim}, ""},
		"cheat never left the cheater": {[]mutation{removeVerdict, func(a *EjectionAudit) {
			a.Events[0].Stage = cheat.StageInjected
		}}, ""},
		"cheater qualified":      {[]mutation{qualifyCheater}, "operator-1 is qualified in session"},
		"poisoner ejected later": {[]mutation{qualifyCheater, disconnectVictim}, ""},
		"poisoner never ejected": {[]mutation{qualifyCheater, disconnectVictim, removeVerdict},
			"operator-1 was not ejected"},
		"silent operator ejected": {[]mutation{func(a *EjectionAudit) {
			a.Events[0].Behavior = cheat.Silent
		}}, "operator-1 did nothing provable"},
		"honest operator ejected": {[]mutation{func(a *EjectionAudit) {
			a.Verdicts[0].Operator = "operator-9"
		}}, "operator-9 did nothing provable"},
		"evidence withheld":       {[]mutation{qualifyCheater, withholdEvidence("operator-1", 0)}, ""},
		"other evidence withheld": {[]mutation{qualifyCheater, withholdEvidence("operator-3", 0)}, "is qualified in"},
		"evidence withheld later": {[]mutation{qualifyCheater, withholdEvidence("operator-1", time.Hour)}, "is qualified in"},
		"ejected twice": {[]mutation{func(a *EjectionAudit) {
			a.Verdicts = slices.Repeat(a.Verdicts, 2)
		}}, "second verdict"},
		"ejected dealer qualified": {[]mutation{func(a *EjectionAudit) {
			a.Keys[1].Qualified[0] = 1
		}}, "is qualified in the key at ledger index 11"},
	} {
		t.Run(name, func(t *testing.T) {
			ejectionAudit := newEjectionAudit()
			for _, mutate := range test.mutations {
				mutate(ejectionAudit)
			}
			assertViolation(t, ejectionAudit.Run().Violations, test.violation)
		})
	}
}

func TestEjectionLatencyStartsWhenRefereeIsReachable(t *testing.T) {
	ejectionAudit := newEjectionAudit()
	ejectionAudit.Outages[RefereeService] = []Outage{{Start: cheatTime, End: cheatTime.Add(7 * time.Second)},
		{Start: cheatTime.Add(time.Minute), End: cheatTime.Add(time.Hour)}}
	if latencies := ejectionAudit.Run().Latencies; !slices.Equal(latencies, []time.Duration{3 * time.Second}) {
		t.Fatalf("latencies %v, expected [3s]", latencies)
	}
	ejectionAudit.Outages["operator-2"] = []Outage{{Start: cheatTime.Add(3 * time.Second),
		FaultEnd: cheatTime.Add(9 * time.Second), End: cheatTime.Add(11 * time.Second)}}
	if latencies := ejectionAudit.Run().Latencies; !slices.Equal(latencies, []time.Duration{time.Second}) {
		t.Fatalf("latencies %v after the victim's return, expected [1s]", latencies)
	}
	for index := range ejectionAudit.Events {
		ejectionAudit.Events[index].Victims = []string{"operator-2", "operator-3"}
	}
	if latencies := ejectionAudit.Run().Latencies; !slices.Equal(latencies, []time.Duration{3 * time.Second}) {
		t.Fatalf("latencies %v with a second victim that had no outage, expected [3s]", latencies)
	}
}
