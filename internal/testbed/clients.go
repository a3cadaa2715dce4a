package testbed

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/load"
	"github.com/fuller-keyforge/keyforge/verify"
)

// clientSet holds the SDK clients of one run.
type clientSet struct {
	genesis       *protocol.Genesis
	checker       *verify.Checker
	administrator *client.Client
	// tenants send the load. auditors have the same identities, always verify, and have no cached keys.
	tenants, auditors []load.Tenant
	// probes have the first tenant's identity, and each calls one replica.
	probes []load.Tenant
	opened []*client.Client
}

// openClients names each tenant after its profile's file.
func openClients(
	tenantProfiles []string, administratorProfile string, skipVerification bool,
) (_ *clientSet, err error) {
	set := new(clientSet)
	var genesisFile []byte
	openClient := func(profile string, adjust func(*client.Config)) *client.Client {
		if err != nil {
			return nil
		}
		var settings client.Config
		var opened *client.Client
		if settings, err = client.LoadProfile(profile); err == nil {
			settings.CheckpointFile, settings.ChainFile, genesisFile = "", profile+".chain", settings.Genesis
			adjust(&settings)
			if opened, err = client.New(settings); err == nil {
				set.opened = append(set.opened, opened)
			}
		}
		return opened
	}
	var endpoints []string
	set.administrator = openClient(administratorProfile, func(settings *client.Config) { endpoints = settings.Endpoints })
	names := make(map[string]bool)
	for _, profile := range tenantProfiles {
		name := strings.TrimSuffix(filepath.Base(profile), ".toml")
		if names[name] {
			err = errors.Join(err, fmt.Errorf("two profiles have the name %s: the report names tenants after their profiles",
				name))
		}
		names[name] = true
		set.tenants = append(set.tenants, load.Tenant{Name: name, Service: openClient(profile, func(settings *client.Config) {
			settings.SkipKeyVerification = skipVerification
		})})
		set.auditors = append(set.auditors,
			load.Tenant{Name: name, Service: openClient(profile, func(settings *client.Config) {
				settings.KeyCacheSize = 1
			})})
	}
	for _, endpoint := range endpoints {
		set.probes = append(set.probes, load.Tenant{Name: set.tenants[0].Name, Service: openClient(tenantProfiles[0],
			func(settings *client.Config) {
				settings.Endpoints, settings.SkipKeyVerification, settings.KeyCacheSize = []string{endpoint}, true, 1
			})})
	}
	if err == nil {
		set.genesis, err = protocol.ParseGenesis(genesisFile)
	}
	if err == nil {
		set.checker, err = verify.NewChecker(genesisFile)
	}
	if err != nil {
		set.closeAll()
		return nil, err
	}
	return set, nil
}

func (s *clientSet) closeAll() {
	for _, opened := range s.opened {
		_ = opened.Close() // Only saving a checkpoint file can fail, and these clients have none.
	}
}
