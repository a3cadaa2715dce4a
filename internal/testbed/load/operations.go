package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 30 * time.Second
)

// recordCall runs call, which fills in the result, and appends the operation to the history.
func (d *Driver) recordCall(kind history.Kind, vault history.Vault, call func(*history.Operation) error) error {
	operation := history.Operation{Kind: kind, Vault: vault, Call: d.recorder.GetElapsed()}
	err := call(&operation)
	operation.Return = d.recorder.GetElapsed()
	if err != nil {
		operation.SetError(err)
	}
	d.recorder.Append(operation)
	return err
}

func (d *Driver) createKey(ctx context.Context, request *Request) error {
	var key *client.Key
	options := client.CreateOptions{Curve: request.Curve, Scheme: client.Schnorr}
	if request.Curve == scenario.ECDSAKeys {
		options = client.CreateOptions{Curve: client.Secp256k1, Scheme: client.ECDSA}
	}
	err := d.recordCall(history.CreateKey, request.Vault, func(operation *history.Operation) (err error) {
		key, err = request.service.CreateKey(ctx, request.Vault.VaultID, options)
		if err != nil {
			return err
		}
		if key.VaultID != request.Vault.VaultID || key.Curve != options.Curve || key.Scheme != options.Scheme {
			return fmt.Errorf("%w: received the %s %s key of vault %s, expected %s %s", client.ErrVerification, key.Curve,
				key.Scheme, key.VaultID, options.Curve, options.Scheme)
		}
		operation.SetKey(key)
		return nil
	})
	return d.completeRequest(request, key, err)
}

// completeRequest records the result of one call of request, and returns err.
func (d *Driver) completeRequest(request *Request, key *client.Key, err error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		request.Err = err
	} else if request.Key == nil {
		request.Key, request.Completed = key, d.recorder.GetElapsed()
		d.issued = append(d.issued, request)
		d.issuedByScheme[key.Scheme] = append(d.issuedByScheme[key.Scheme], request)
	}
	return err
}

func (d *Driver) readKey(ctx context.Context, service Service, vault history.Vault) error {
	return d.recordCall(history.GetKey, vault, func(operation *history.Operation) error {
		key, err := service.GetKey(ctx, vault.VaultID)
		if err == nil {
			operation.SetKey(key)
		} else if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}

// ReadVerdicts reads and records the whole verdict list.
func (d *Driver) ReadVerdicts(ctx context.Context, service Service) (verdicts []client.Verdict, err error) {
	err = d.recordCall(history.ListVerdicts, history.Vault{}, func(operation *history.Operation) error {
		for verdict, err := range service.ListVerdicts(ctx, 0) {
			if err != nil {
				return err
			}
			verdicts = append(verdicts, verdict)
		}
		operation.Verdicts = verdicts
		return nil
	})
	return verdicts, err
}

// ProbeReplica reads the tenant's latest key and the verdicts in turn until ctx ends. The tenant's
// service should call only one replica: the load's own clients follow the leader, and so would never
// see a stale follower or a deposed leader.
func (d *Driver) ProbeReplica(ctx context.Context, tenant Tenant) {
	for count := 0; d.recorder.SleepUntil(ctx, d.recorder.GetElapsed()+probeInterval); count++ {
		callContext, cancel := context.WithTimeout(ctx, probeTimeout)
		// The history keeps the errors, which are expected while the replica is down.
		if vault, isFound := d.findLatestVault(tenant.Name); isFound && count%2 == 0 {
			_ = d.readKey(callContext, tenant.Service, vault)
		} else {
			_, _ = d.ReadVerdicts(callContext, tenant.Service)
		}
		cancel()
	}
}

func (d *Driver) findLatestVault(tenant string) (vault history.Vault, isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, request := range slices.Backward(d.issued) {
		if request.Vault.Tenant == tenant {
			return request.Vault, true
		}
	}
	return vault, false
}

// ReadAllKeys lists the tenant's keys after Run has returned, and returns those of this run. It
// records the listing as one read of every vault that is listed or was requested.
func (d *Driver) ReadAllKeys(ctx context.Context, tenant Tenant) ([]*client.Key, error) {
	start := d.recorder.GetElapsed()
	var keys []*client.Key
	listed := make(map[string]bool)
	recordRead := func(vaultID string, key *client.Key) {
		operation := history.Operation{Kind: history.GetKey, Vault: history.Vault{Tenant: tenant.Name, VaultID: vaultID},
			Call: start, Return: d.recorder.GetElapsed()}
		if key != nil {
			operation.SetKey(key)
		}
		d.recorder.Append(operation)
	}
	for key, err := range tenant.Service.ListKeys(ctx, d.vaultPrefix) {
		if err != nil {
			return nil, fmt.Errorf("list the keys of tenant %s: %w", tenant.Name, err)
		}
		if strings.HasPrefix(key.VaultID, d.vaultPrefix) {
			keys, listed[key.VaultID] = append(keys, key), true
			recordRead(key.VaultID, key)
		}
	}
	for _, request := range d.result.Requests {
		if request.Vault.Tenant == tenant.Name && !listed[request.Vault.VaultID] {
			recordRead(request.Vault.VaultID, nil)
		}
	}
	return keys, nil
}
