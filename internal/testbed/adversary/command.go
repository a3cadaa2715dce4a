package adversary

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	coordinatordaemon "github.com/fuller-keyforge/keyforge/internal/pool/coordinator"
	operatordaemon "github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/replica/workerd"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
)

// NewCommand returns the hidden command with which the testbed starts a cheating node:
//
//	adversary operator|coordinator|referee|worker --config FILE --plan DIRECTORY
func NewCommand() *cobra.Command {
	var directory string
	operatorCommand := cli.NewRunCommand("cheating operator", config.LoadOperator,
		func(ctx context.Context, settings *config.Operator, t *telemetry.Telemetry) error {
			return runProcess(directory, &settings.Node, NewOperator, func(middleware daemon.Middleware) error {
				return operatordaemon.RunWithMiddleware(ctx, settings, t, middleware)
			})
		})
	coordinatorCommand := cli.NewRunCommand("cheating coordinator", config.LoadCoordinator,
		func(ctx context.Context, settings *config.Coordinator, t *telemetry.Telemetry) error {
			return runProcess(directory, &settings.Node, NewCoordinator, func(middleware daemon.Middleware) error {
				return coordinatordaemon.RunWithMiddleware(ctx, settings, t, middleware)
			})
		})
	operatorCommand.Use, coordinatorCommand.Use = "operator --config FILE --plan DIRECTORY",
		"coordinator --config FILE --plan DIRECTORY"
	refereeCommand := cli.NewRunCommand("lying replica", config.LoadReferee,
		func(ctx context.Context, settings *config.Referee, t *telemetry.Telemetry) error {
			return runReplica(ctx, directory, settings, t)
		})
	refereeCommand.Use = "referee --config FILE --plan DIRECTORY"
	workerCommand := cli.NewRunCommand("cheating worker", config.LoadWorker,
		func(ctx context.Context, settings *config.Worker, t *telemetry.Telemetry) error {
			return runProcess(directory, &settings.Node, NewRunner, func(middleware daemon.Middleware) error {
				return workerd.RunWithMiddleware(ctx, settings, t, middleware)
			})
		})
	workerCommand.Use = "worker --config FILE --plan DIRECTORY"
	parent := &cobra.Command{Use: "adversary", Short: "Run a cheating node", Hidden: true}
	parent.PersistentFlags().StringVar(&directory, "plan", "", "directory of the cheat plan and the event log (required)")
	parent.AddCommand(operatorCommand, coordinatorCommand, refereeCommand, workerCommand)
	return parent
}

func runReplica(ctx context.Context, directory string, settings *config.Referee, t *telemetry.Telemetry) error {
	plan, err := cheat.ReadPlan(directory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(plan.Groups, func(g cheat.Group) bool { return slices.Contains(g.Nodes, settings.Name) }) {
		return runProcess(directory, &settings.Node, NewRunner, func(middleware daemon.Middleware) error {
			return refereed.RunWithMiddleware(ctx, settings, t, middleware)
		})
	}
	listener, err := net.Listen("tcp", settings.APIListen)
	if err != nil {
		return fmt.Errorf("api_listen: %w", err)
	}
	defer listener.Close()
	settings.APIListen = net.JoinHostPort(nodeAPIHost, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	newInterceptor := func(options Options) Interceptor { return NewReplica(options) }
	return runProcess(directory, &settings.Node, newInterceptor, func(middleware daemon.Middleware) error {
		return refereed.RunWithMiddleware(ctx, settings, t, proxyMiddleware{middleware, listener, settings.APIListen})
	})
}

// proxyMiddleware starts the apiProxy of a Replica.
type proxyMiddleware struct {
	daemon.Middleware
	listener    net.Listener
	nodeAddress string
}

// WrapSender implements daemon.Middleware.
func (m proxyMiddleware) WrapSender(environment *daemon.Environment, network message.Sender) message.Sender {
	replica := m.Middleware.WrapSender(environment, network).(*Replica)
	go func() { replica.logFailure(serveAPIProxy(m.listener, m.nodeAddress, replica, environment)) }()
	return replica
}

// process is the Coalition and the daemon.Middleware of a cheating process.
type process struct {
	Interceptor
	newInterceptor func(Options) Interceptor
	node           *config.Node
	logger         *slog.Logger
	events         *cheat.Log
	plans          *cheat.PlanReader
	plan           *cheat.Plan
}

func runProcess(
	directory string, node *config.Node, newInterceptor func(Options) Interceptor, run func(daemon.Middleware) error,
) (err error) {
	p := &process{newInterceptor: newInterceptor, node: node, plans: cheat.NewPlanReader(directory)}
	defer p.plans.Close()
	if p.plan, err = p.plans.ReadPlan(); err != nil {
		return fmt.Errorf("--plan %q: %w", directory, err)
	}
	if p.events, err = cheat.OpenLog(directory); err != nil {
		return err
	}
	return errors.Join(run(p), p.events.Close())
}

// WrapSender implements daemon.Middleware.
func (p *process) WrapSender(environment *daemon.Environment, network message.Sender) message.Sender {
	p.logger = environment.Logger
	p.Interceptor = p.newInterceptor(Options{
		Name: p.node.Name, Genesis: environment.Genesis, Loop: environment.Loop, Network: network, Coalition: p,
		Logger: p.logger,
	})
	return p.Interceptor
}

// GetPlan implements Coalition.
func (p *process) GetPlan() *cheat.Plan {
	if plan, err := p.plans.ReadPlan(); err != nil {
		p.logger.Error("using the previous cheat plan", "error", err)
	} else {
		p.plan = plan
	}
	return p.plan
}

// GetTime implements Coalition.
func (*process) GetTime() time.Time { return time.Now() }

// LoadKeys implements Coalition. Only operators lend their keys to other nodes.
func (p *process) LoadKeys(name string) (*identity.KeyFile, error) {
	if name == p.node.Name {
		return identity.ReadKeyFile(p.node.KeyFile)
	}
	settings, err := config.LoadOperator(p.plan.ConfigPaths[name], nil)
	if err != nil {
		return nil, fmt.Errorf("load the keys of %s: %w", name, err)
	}
	return identity.ReadKeyFile(settings.KeyFile)
}

// ReportEvent implements Coalition.
func (p *process) ReportEvent(event cheat.Event) {
	if err := p.events.Append(event); err != nil {
		p.logger.Error("cannot record a cheat", "behavior", event.Behavior, "error", err)
	}
}
