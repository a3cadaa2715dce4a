// Package config defines the TOML files of the daemons and of the client.
//
// A scalar setting that has a usage tag can also be set by an environment variable and by a flag:
// log.level is KEYFORGE_LOG_LEVEL and --log-level. Flags override the environment, which overrides
// the file. Unknown keys are errors. A relative path in a file is relative to that file.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// Node holds the settings that every daemon has.
type Node struct {
	Name                       string    `toml:"name" usage:"name of this node"`
	Genesis                    string    `toml:"genesis" kind:"path" usage:"genesis file of the cluster"`
	KeyFile                    string    `toml:"key_file" kind:"path" usage:"file with this node's secret keys"`
	KeyWrapCommand             string    `toml:"key_wrap_command,omitempty" usage:"shell command that encrypts the key file's data key with an HSM or a KMS (default: a plaintext key file)"`
	KeyUnwrapCommand           string    `toml:"key_unwrap_command,omitempty" usage:"shell command that inverts key_wrap_command"`
	SourceHost                 string    `toml:"source_host,omitempty" usage:"local IP address of outgoing connections (default: chosen by the kernel)"`
	MaxProcs                   uint16    `toml:"max_procs,omitempty" range:"1..4096" usage:"threads that run Go code at once (default: all cores; for an operator 1, and up to 4 for ECDSA)"`
	Log                        Log       `toml:"log,omitempty"`
	Telemetry                  Telemetry `toml:"telemetry,omitempty"`
	CertificateRenewalInterval Duration  `toml:"certificate_renewal_interval,omitempty" range:"100ms..8760h" usage:"age at which the TLS certificate and its key are replaced (default 24h)"`
}

// Log configures the structured log on standard error.
type Log struct {
	Level  string `toml:"level,omitempty" usage:"lowest level logged: debug, info (default), warn or error"`
	Format string `toml:"format,omitempty" usage:"log format: text (default) or json"`
}

// Telemetry configures metrics, health endpoints and profiling.
type Telemetry struct {
	Listen           string `toml:"listen,omitempty" usage:"HOST:PORT for /metrics, /livez and /readyz over plain HTTP (default: none)"`
	Pprof            bool   `toml:"pprof,omitempty" usage:"also serve /debug/pprof/ on the telemetry listener"`
	ProfileDirectory string `toml:"profile_directory,omitempty" kind:"path" usage:"directory that receives NAME.cpu.pprof and NAME.heap.pprof on exit (default: none)"`
	// TraceDirectory shows where each request's time goes. It is off because tracing costs CPU time and disk space for
	// every message. Set it for measurements: see journal/where-the-time-goes.md.
	TraceDirectory string `toml:"trace_directory,omitempty" kind:"path" usage:"while this directory exists, write a trace for keyforge-testbed timeline into it (default: none)"`
}

// Peer tells a node where to reach a referee replica or a coordinator. The address may be that of a
// proxy: the peer is authenticated by the key that the genesis lists under Name.
type Peer struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	// APIAddress is the HOST:PORT of a replica's client API. Only referees use it.
	APIAddress string `toml:"api_address,omitempty"`
}

// Referee configures one referee replica.
type Referee struct {
	Node
	DataDirectory string `toml:"data_directory" kind:"path" usage:"directory of the Raft log and the ledger"`
	Listen        string `toml:"listen" usage:"HOST:PORT for links from other nodes"`
	APIListen     string `toml:"api_listen" usage:"HOST:PORT for the client API"`
	MinFreeDiskMB uint   `toml:"min_free_disk_mb,omitempty" range:"1..8796093022207" usage:"free space in MiB below which no session opens (default 1024)"`
	MaxRaftLogMB  uint   `toml:"max_raft_log_mb,omitempty" range:"1..1073741824" usage:"Raft log in MiB that is kept for a replica that is down (default 4096)"`
	KeepHistory   bool   `toml:"keep_history,omitempty" usage:"keep superseded generations, also once a recorded backup holds them"`
	Repair        Repair `toml:"repair,omitempty"`
	// WorkerDirectory is usually empty in the file. LoadReferee supplies its default.
	WorkerDirectory string `toml:"worker_directory,omitempty" kind:"path" usage:"directory with a delegation file for each separate worker (default: NAME.workers beside this file)"`
	// SealedSecret is the referee secret in hexadecimal, encrypted to the replica's key, for a key file without it.
	SealedSecret string `toml:"sealed_secret,omitempty" usage:"written by init for a replica that generated its key"`
	// ClosingDelay takes effect once it has passed on three replicas.
	ClosingDelay Duration `toml:"closing_delay,omitempty" range:"1s..8760h" usage:"time for which a tenant can reopen a closing vault (default 168h)"`
	// EnrollmentDelay takes effect once it has passed on three replicas.
	EnrollmentDelay Duration `toml:"enrollment_delay,omitempty" range:"1s..8760h" usage:"time for which a tenant can cancel a new spending key (default 168h)"`
	// APIHosts lists the DNS names and IP addresses in the API's TLS certificate, besides loopback.
	APIHosts []string `toml:"api_hosts,omitempty"`
	// Referees lists all replicas, this one included.
	Referees []Peer `toml:"referees"`
}

// Coordinator configures one coordinator.
type Coordinator struct {
	Node
	Listen string `toml:"listen" usage:"HOST:PORT for links from operators"`
	// PreviousProgram runs instead of this program while the referee is not upgraded. See package upgrade.
	PreviousProgram string `toml:"previous_program,omitempty" kind:"path" usage:"keyforge program of the previous release, which runs until the referee is upgraded (default: none)"`
	Referees        []Peer `toml:"referees"`
}

// Worker configures one separate worker of a replica.
type Worker struct {
	Node
	Replica  string `toml:"replica" usage:"name of the replica that lists this worker"`
	Listen   string `toml:"listen" usage:"HOST:PORT for links from operators and other workers"`
	Referees []Peer `toml:"referees"`
}

// Operator configures one operator. An operator only dials out.
type Operator struct {
	Node
	DataDirectory string `toml:"data_directory" kind:"path" usage:"directory of the encrypted shares and unsent evidence"`
	// WitnessDirectory is usually empty. GetWitnessDirectory supplies its default.
	WitnessDirectory string `toml:"witness_directory,omitempty" kind:"path" usage:"directory of the witness store, of up to 1 GiB (default: data_directory followed by -witness)"`
	// PreviousProgram runs instead of this program while the referee is not upgraded. See package upgrade.
	PreviousProgram string `toml:"previous_program,omitempty" kind:"path" usage:"keyforge program of the previous release, which runs until the referee is upgraded (default: none)"`
	// EnrollmentDelay is counted on the operator's own clock, besides the replicas'.
	EnrollmentDelay Duration `toml:"enrollment_delay,omitempty" range:"1s..8760h" usage:"time for which a tenant can cancel a new spending key (default 168h)"`
	// SkipLinkTransfer lets a new operator join a pool that has lost too many operators to confirm the tenants' links. It
	// is off by default because three replicas can then withhold an attested link from it: see journal/withheld-links.md.
	SkipLinkTransfer bool `toml:"skip_link_transfer,omitempty" usage:"join without the credential links of other operators, if too few of them remain"`
	// EpochRotationInterval bounds what a stolen key file reveals. It is off by default because each rotation
	// reshares every key that the operator holds. Set it when the pool has that capacity: see journal/operator-epochs.md.
	EpochRotationInterval Duration `toml:"epoch_rotation_interval,omitempty" range:"1h..876000h" usage:"age at which the epoch secret is replaced, such as 2160h (default: only on request)"`
	Referees              []Peer   `toml:"referees"`
	Coordinators          []Peer   `toml:"coordinators"`
}

// Profile configures a client: a tenant, an administrator, or both.
type Profile struct {
	Genesis     string `toml:"genesis" kind:"path"`
	Certificate string `toml:"certificate" kind:"path"`
	PrivateKey  string `toml:"private_key" kind:"key"`
	// CheckpointFile is client.Config.CheckpointFile.
	CheckpointFile string `toml:"checkpoint_file,omitempty" kind:"path"`
	// AdministratorKeys lists PEM private keys that sign administrator records besides PrivateKey,
	// for a user who holds several keys of the quorum.
	AdministratorKeys []string `toml:"administrator_keys,omitempty" kind:"key"`
	// Endpoints lists the HOST:PORT of each replica's client API.
	Endpoints []string `toml:"endpoints"`
}

// GetNode returns the settings that every daemon has.
func (n *Node) GetNode() *Node { return n }

// GetMaxProcs returns the GOMAXPROCS with which the daemon starts. Zero keeps the runtime's default.
func (n *Node) GetMaxProcs() int { return int(n.MaxProcs) }

// GetMaxProcs is 1 by default. Operators are packed many to a machine, where idle threads would spin on each other's
// cores.
func (o *Operator) GetMaxProcs() int { return max(int(o.MaxProcs), 1) }

// GetKeyWrapper returns what reads and writes KeyFile.
func (n *Node) GetKeyWrapper() identity.KeyWrapper {
	return identity.KeyWrapper{WrapCommand: n.KeyWrapCommand, UnwrapCommand: n.KeyUnwrapCommand}
}

// ParseLevel returns the configured level.
func (l Log) ParseLevel() (slog.Level, error) {
	var level slog.Level
	if l.Level != "" && level.UnmarshalText([]byte(l.Level)) != nil {
		return level, fmt.Errorf("log.level is %q: expected debug, info, warn or error", l.Level)
	}
	return level, nil
}

func (n *Node) validate() error {
	_, levelErr := n.Log.ParseLevel()
	problems := []error{
		requireValue("name", n.Name),
		requireValue("genesis", n.Genesis),
		requireValue("key_file", n.KeyFile),
		levelErr,
	}
	if (n.KeyWrapCommand == "") != (n.KeyUnwrapCommand == "") {
		problems = append(problems, errors.New("key_wrap_command and key_unwrap_command require each other"))
	}
	if format := n.Log.Format; format != "" && format != "text" && format != "json" {
		problems = append(problems, fmt.Errorf("log.format is %q: expected text or json", format))
	}
	if n.SourceHost != "" && net.ParseIP(n.SourceHost) == nil {
		problems = append(problems, fmt.Errorf("source_host is %q: expected an IP address", n.SourceHost))
	}
	if n.Telemetry.Listen != "" {
		problems = append(problems, ValidateAddress("telemetry.listen", n.Telemetry.Listen))
	} else if n.Telemetry.Pprof {
		problems = append(problems, errors.New("telemetry.pprof requires telemetry.listen"))
	}
	return errors.Join(problems...)
}

func (r *Referee) validate() error {
	return errors.Join(
		r.Node.validate(),
		requireValue("data_directory", r.DataDirectory),
		ValidateAddress("listen", r.Listen),
		ValidateAddress("api_listen", r.APIListen),
		validatePeers("referees", r.Referees),
	)
}

func (c *Coordinator) validate() error {
	return errors.Join(
		c.Node.validate(),
		ValidateAddress("listen", c.Listen),
		validatePeers("referees", c.Referees),
	)
}

func (w *Worker) validate() error {
	return errors.Join(
		w.Node.validate(),
		requireValue("replica", w.Replica),
		ValidateAddress("listen", w.Listen),
		validatePeers("referees", w.Referees),
	)
}

func (o *Operator) validate() error {
	return errors.Join(
		o.Node.validate(),
		requireValue("data_directory", o.DataDirectory),
		validatePeers("referees", o.Referees),
		validatePeers("coordinators", o.Coordinators),
	)
}

func (p *Profile) validate() error {
	problems := []error{
		requireValue("genesis", p.Genesis),
		requireValue("certificate", p.Certificate),
		requireValue("private_key", p.PrivateKey),
	}
	if len(p.Endpoints) == 0 {
		problems = append(problems, errors.New("endpoints is empty: list the HOST:PORT of each referee's client API"))
	}
	for index, endpoint := range p.Endpoints {
		if err := ValidateAddress(fmt.Sprintf("endpoints[%d]", index), endpoint); err != nil {
			return errors.Join(append(problems, err)...)
		}
	}
	return errors.Join(problems...)
}

func validatePeers(key string, peers []Peer) error {
	if len(peers) == 0 {
		return fmt.Errorf("%s is empty: add a [[%s]] table with name and address for each", key, key)
	}
	seen := make(map[string]bool, len(peers))
	for index, peer := range peers {
		prefix := fmt.Sprintf("%s[%d].", key, index)
		problems := []error{requireValue(prefix+"name", peer.Name), ValidateAddress(prefix+"address", peer.Address)}
		if peer.APIAddress != "" {
			problems = append(problems, ValidateAddress(prefix+"api_address", peer.APIAddress))
		}
		if seen[peer.Name] {
			problems = append(problems, fmt.Errorf("%s lists %q twice", key, peer.Name))
		}
		if err := errors.Join(problems...); err != nil {
			return err
		}
		seen[peer.Name] = true
	}
	return nil
}

func requireValue(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", key)
	}
	return nil
}

// ValidateAddress checks that address has the form HOST:PORT. key names the setting in the error.
func ValidateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q: expected HOST:PORT with a port of at most 65535", key, address)
	}
	return nil
}

// Repair configures a referee's automatic resharing. A zero value selects its default.
type Repair struct {
	MinLiveHolders   uint     `toml:"min_live_holders,omitempty" range:"1..255" usage:"live holders below which a key is reshared (default 26 of 31)"`
	Rate             uint     `toml:"rate,omitempty" range:"1..100000" usage:"limit on automatic reshares per second (default none)"`
	LostAfter        Duration `toml:"lost_after,omitempty" range:"1s..876000h" usage:"time offline after which an operator's shares stop counting (default 24h)"`
	SampleInterval   Duration `toml:"sample_interval,omitempty" range:"10ms..876000h" usage:"time between possession checks of random keys (default 10s)"`
	MinGenerationAge Duration `toml:"min_generation_age,omitempty" range:"1s..876000h" usage:"time between reshares of a key for rotations of a minority of the pool (default 2160h)"`
}
