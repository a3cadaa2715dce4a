// Package client is the Go SDK of Keyforge.
//
// A Client retries and fails over between referee replicas until a request's context ends, so give
// every context a deadline. It returns only keys and verdicts that three replicas certified, and refuses a
// ledger that does not extend the latest checkpoint that it has seen.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	// DefaultKeyCacheSize is the default of Config.KeyCacheSize. A cached key takes about 2.5 KB.
	DefaultKeyCacheSize = 50_000
)

// Config configures a Client.
type Config struct {
	// Endpoints lists the HOST:PORT of replicas' APIs. If it lists all five, in the order of the
	// genesis, the client finds the leader, and spreads concurrent creates and reads over the followers.
	// An endpoint may be a TCP load balancer.
	Endpoints []string
	// Genesis is the content of the cluster's genesis file, which is the root of trust.
	Genesis []byte
	// Certificate identifies a tenant or an administrator.
	Certificate Certificate
	// CertificateTimeout limits a call of the command that holds the key of Certificate, if one does. Zero selects five
	// minutes, which is also the maximum.
	CertificateTimeout time.Duration
	// CheckpointFile names the host's state, which processes may share. The path with the suffix .state keeps the pinned
	// checkpoint and the TrustedChain, and the one with .authority the signed replacements of keys. New migrates what an
	// earlier release stored there. A failed save of the checkpoint is logged to slog.Default and repeated.
	// If it is empty, the pinned checkpoint lasts until Close.
	CheckpointFile string
	// ChainFile, with the suffix .state, keeps the TrustedChain if CheckpointFile is empty, and a failed save is then
	// only logged. Otherwise New imports the tenants that the state lacks from it. LoadProfile selects the cluster's ID
	// in $XDG_STATE_HOME/keyforge, which defaults to ~/.local/state/keyforge, and a copy beside the profile.
	ChainFile string
	// TrustedChain, if set, takes precedence over the stored one.
	TrustedChain *TrustedChain
	// IgnoreCheckpoint does not read the checkpoint in CheckpointFile, and writes it only in ResetCheckpoint. Such a
	// client can list the keys of the ledger after a recovery with a loss, and then accept that ledger.
	// It also ignores the stored authority changes that three replicas lack, which only ResetCheckpoint deletes.
	IgnoreCheckpoint bool
	// KeyCacheSize is the number of verified keys to remember. A cached key is still read from the
	// referee every time, but its certificate is not transferred or verified again.
	KeyCacheSize int
	// SkipKeyVerification returns keys without verifying certificates. It is for load generators, which verify afterwards.
	SkipKeyVerification bool
	// DialContext, if set, opens the network connections.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)

	// profileChainFiles maps the ChainFile that LoadProfile selected to the result of listProfileChainFiles.
	// A caller that changes ChainFile thus imports none of them.
	profileChainFiles map[string][]string
	// privateKeyPath is that of the profile. Its readers may read the copy of the state beside the profile.
	privateKeyPath string
}

// Format implements fmt.Formatter. It prints a summary.
func (c Config) Format(state fmt.State, _ rune) { fmt.Fprint(state, c.LogValue()) }

// LogValue implements slog.LogValuer. It returns a summary.
func (c Config) LogValue() slog.Value {
	return slog.GroupValue(slog.Any("endpoints", c.Endpoints), slog.String("checkpoint_file", c.CheckpointFile),
		slog.Int("key_cache_size", c.KeyCacheSize), slog.Bool("skip_key_verification", c.SkipKeyVerification))
}

// LoadProfile reads a profile, such as the client.toml that `keyforge dev` writes, and the files that it names.
func LoadProfile(path string) (Config, error) {
	profile, err := config.LoadProfile(path)
	if err != nil {
		return Config{}, err
	}
	genesis, err := fileio.ReadFile(profile.Genesis, config.MaxGenesisSize)
	if err != nil {
		return Config{}, fmt.Errorf("read genesis: %w", err)
	}
	credentials, err := identity.LoadClientCredentials(profile.Certificate, profile.PrivateKey)
	if err != nil {
		return Config{}, err
	}
	var cluster struct { // New validates the whole genesis.
		ID protocol.ClusterID `json:"cluster_id"`
	}
	if err := json.Unmarshal(genesis, &cluster); err != nil {
		return Config{}, fmt.Errorf("invalid genesis: %w", err)
	}
	profileChainFiles, err := listProfileChainFiles(path)
	if err != nil {
		return Config{}, err
	}
	chainFile := cmp.Or(selectUserChainFile(cluster.ID), profileChainFiles[0])
	return Config{Endpoints: profile.Endpoints, Genesis: genesis, Certificate: NewCertificate(credentials.Certificate),
		CheckpointFile: profile.CheckpointFile, ChainFile: chainFile, privateKeyPath: profile.PrivateKey,
		profileChainFiles: map[string][]string{chainFile: profileChainFiles}}, nil
}

// Client calls one cluster as one tenant or administrator. It is safe for concurrent use, and should
// be shared: it holds the connections and the caches.
type Client struct {
	authority *protocol.AuthorityTracker
	// getIdentity returns the private key of Config.Certificate. It is a function because fmt prints every other type
	// of field, and calls no method of a Client that is an unexported field.
	getIdentity func() crypto.Signer
	replicas    *replicaSet
	pin         *checkpointPin
	// ignoredFile is nil unless Config.IgnoreCheckpoint is set.
	ignoredFile *checkpointFile
	chains      *chainStore
	// tenantSalt is the referee's GetSpendingKeyResponse.tenant_salt, once a client without a trusted chain has signed.
	tenantSalt atomic.Pointer[Hex]
	// agreedTenantSalt is the same value, once two replicas have reported it.
	agreedTenantSalt atomic.Pointer[protocol.Digest]
	// verifier is nil if Config.SkipKeyVerification is set.
	verifier *keyVerifier
	keys     *lru.Cache[string, *Key]
	// keyChains is the value of chainStore.chains against which the pins in keys were verified.
	keyChains        atomic.Pointer[[]*TrustedChain]
	reads            *readBatcher
	existenceReads   *readBatcher
	authorityStore   *authorityfile.Store
	isConflictLogged atomic.Bool
	// hasComparedAuthority is set once ignoreLostAuthorityChanges has succeeded.
	hasComparedAuthority atomic.Bool
	// createCount and readCount are the numbers of running calls that wait for a session, and of GetKey.
	createCount, readCount atomic.Int32
}

// Open returns a client for the profile at path.
func Open(path string) (*Client, error) {
	settings, err := LoadProfile(path)
	if err != nil {
		return nil, err
	}
	return New(settings)
}

// New returns a client. It connects at its first request.
func New(settings Config) (*Client, error) {
	if len(settings.Endpoints) == 0 {
		return nil, errors.New("no endpoints: expected the HOST:PORT of at least one referee replica")
	}
	genesis, err := protocol.ParseGenesis(settings.Genesis)
	if err != nil {
		return nil, err
	}
	if settings.KeyCacheSize == 0 {
		settings.KeyCacheSize = DefaultKeyCacheSize
	}
	if err := cmp.Or(fileio.CheckLocalPath("CheckpointFile", settings.CheckpointFile),
		fileio.CheckLocalPath("ChainFile", settings.ChainFile)); err != nil {
		return nil, err
	}
	client := &Client{replicas: &replicaSet{endpointCount: len(settings.Endpoints), closing: make(chan struct{})}}
	client.authority = protocol.NewAuthorityTracker(genesis)
	certificate := settings.Certificate.GetTLSCertificate()
	signer, _ := certificate.PrivateKey.(crypto.Signer) // TLS refuses any other key.
	client.getIdentity = func() crypto.Signer { return signer }
	if client.keys, err = lru.New[string, *Key](settings.KeyCacheSize); err != nil {
		return nil, fmt.Errorf("KeyCacheSize is %d: %w", settings.KeyCacheSize, err)
	}
	tenant := newTenantIdentity(client.authority, certificate)
	if client.chains, err = loadChainStore(&settings, tenant.key[:]); err != nil {
		return nil, err
	}
	client.chains.clusterID = bytes.Clone(genesis.ClusterID[:])
	client.keyChains.Store(client.chains.chains.Load())
	var checkpointState *stateFile
	if settings.CheckpointFile != "" {
		checkpointState = client.chains.file
		client.authorityStore, err = openAuthorityStore(client.authority, checkpointState.basePath, client.replicas.closing)
		if err != nil {
			return nil, err
		}
	}
	if settings.IgnoreCheckpoint {
		client.authorityStore.KeepConflictingFile()
		client.ignoredFile = &checkpointFile{authority: client.authority, authorityStore: client.authorityStore,
			state: checkpointState}
		checkpointState = nil
	}
	if client.pin, err = loadCheckpointPin(client.authority, tenant, checkpointState); err != nil {
		return nil, err
	}
	client.pin.file.authorityStore = client.authorityStore
	client.reads = &readBatcher{replicas: client.replicas, read: client.readKeys}
	client.existenceReads = &readBatcher{replicas: client.replicas, read: client.readExistence}
	if !settings.SkipKeyVerification {
		client.verifier = newKeyVerifier(client.authority, tenant, client.chains, client.replicas)
	}
	if settings.DialContext == nil {
		settings.DialContext = new(netdial.Dialer).DialContext
	}
	client.replicas.certificates = identity.NewCertificateSource(certificate, settings.CertificateTimeout)
	// Fewer endpoints than replicas may be load balancers, where each further link can reach another replica.
	for index := range max(len(settings.Endpoints), protocol.RefereeCount) {
		endpoint := settings.Endpoints[index%len(settings.Endpoints)]
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
		client.replicas.addLink(apilink.Options{
			Address:      endpoint,
			TLS:          client.replicas.certificates.NewReplicaClientConfig(client.authority),
			Certificates: client.replicas.certificates,
			CallerKey:    tenant.key,
			Authority:    client.authority,
			Dial:         settings.DialContext,
		})
	}
	return client, nil
}

// Close fails pending requests, closes the connections and saves the pinned checkpoint.
func (c *Client) Close() error {
	c.replicas.closeLinks()
	return cmp.Or(c.pin.closePin(), c.authorityStore.SaveChanges())
}

func (c *Client) getClusterID() protocol.ClusterID {
	return c.authority.GetAuthority().Genesis.ClusterID
}
