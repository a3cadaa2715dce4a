package testbed

import (
	"context"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/fault"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	// ShareStallTimeout is how long an operator may take to store its next missing share. Recovering
	// one share from justifications may take about a minute.
	ShareStallTimeout = 90 * time.Second
	// ejectionTimeout is how long the audit waits for outstanding verdicts.
	ejectionTimeout      = 20 * time.Second
	ejectionPollInterval = 100 * time.Millisecond
)

// localAudit extends the audit of a loadRun with what only the owner of the processes can see.
type localAudit struct {
	*loadRun
	cluster *localcluster.Cluster
	faults  *fault.Result
	events  []cheat.Event
	// sessionCheaters holds each operator that cheated in a session, with that session's ID.
	sessionCheaters map[[2]string]bool
}

func (a *localAudit) auditCluster(ctx context.Context, stopObservers func()) (err error) {
	startTime := time.Now()
	a.options.Logger.Info("auditing")
	if a.events, err = a.cluster.ReadCheatEvents(); err != nil {
		return err
	}
	a.report.Faults = a.faults.Faults
	a.report.AddViolations(a.faults.Violations...)
	a.countInjections()
	err = a.newEjectionAudit().ReadAfterVerdicts(func() { a.waitForEjections(ctx) },
		func() (_ *audit.EjectionAudit, err error) {
			a.readFinalState(ctx)
			// Read last, so that each verdict has its event.
			a.events, err = a.cluster.ReadCheatEvents()
			return a.newEjectionAudit(), err
		})
	stopObservers()
	if err != nil {
		return err
	}
	if err := a.checkFinalState(ctx); err != nil {
		return err
	}
	for _, event := range a.events {
		if err := event.CheckFailure(); err != nil {
			a.report.AddViolations(err.Error())
		}
	}
	a.auditEjections(a.events, a.faults.Outages)
	if err := a.auditShares(ctx); err != nil {
		return err
	}
	a.report.AddViolations(a.cluster.ListCrashes()...)
	a.reportLoad(a.isCheater, a.faults.Outages)
	a.report.AuditSeconds = time.Since(startTime).Seconds()
	return nil
}

// countInjections also lists what the scenario asked for and never fired, with a count of zero.
func (a *localAudit) countInjections() {
	for _, adversary := range a.scenario.Adversaries {
		a.report.Injected[string(adversary.Behavior)] = 0
	}
	for _, planned := range a.scenario.ListFaults() {
		a.report.Injected[string(planned.Action)] = 0
	}
	for _, fired := range a.faults.Faults {
		a.report.Injected[string(fired.Action)]++
	}
	a.sessionCheaters = make(map[[2]string]bool)
	for _, event := range a.events {
		if event.Stage == cheat.StageInjected {
			a.report.Injected[string(event.Behavior)]++
			if event.Attack != "" {
				a.report.Injected[string(event.Behavior)+"/"+event.Attack]++
			}
			a.sessionCheaters[[2]string{event.Node, event.SessionID}] = true
		}
	}
}

func (a *localAudit) isCheater(operator, sessionID string) bool {
	return a.sessionCheaters[[2]string{operator, sessionID}] || a.cluster.IsFixedCheater(operator)
}

func (a *localAudit) newEjectionAudit() *audit.EjectionAudit {
	return &audit.EjectionAudit{Events: a.events, Outages: a.faults.Outages, Keys: a.listFirstGenerations(),
		Verdicts: a.verdicts}
}

// waitForEjections gives victims that have just returned the time to submit their evidence.
func (a *localAudit) waitForEjections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ejectionTimeout)
	defer cancel()
	pending := a.newEjectionAudit()
	// The last iteration gives the verdict observer the time to receive what the previous one read.
	for len(pending.Run().NotEjected) > 0 {
		pending.Verdicts, _ = a.driver.ReadVerdicts(ctx, a.clients.administrator) // The final read reports errors.
		if !a.recorder.SleepUntil(ctx, a.recorder.GetElapsed()+ejectionPollInterval) {
			return
		}
	}
}

func (a *localAudit) auditShares(ctx context.Context) error {
	shareAudit := audit.ShareAudit{Keys: a.keys, Operators: make(map[string]audit.ShareSource), IsCheater: a.isCheater,
		StallTimeout: ShareStallTimeout}
	shareAudit.ReadKey = func(ctx context.Context, key *client.Key) (*client.Key, error) {
		return a.owners[string(key.PublicKey)].GetKey(ctx, key.VaultID)
	}
	for _, node := range a.cluster.ListNodes(cluster.RoleOperator) {
		shareAudit.Operators[node.Name] = control.NewClient(node.DataDirectory)
	}
	result, err := shareAudit.Run(ctx)
	if err != nil {
		return err
	}
	a.report.AddViolations(result.Violations...)
	a.report.MinHonestHolders, a.report.SharesVerified = result.MinHolderCount, result.ValidShareCount
	return nil
}
