package proxy

import (
	"cmp"
	"iter"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
)

type createKeyRequest struct {
	vaultRequest
	Curve       string `json:"curve"`
	Scheme      string `json:"scheme"`
	LowPriority bool   `json:"low_priority"`
}

func (c *call) createKey(r *createKeyRequest) (*client.Key, error) {
	return c.Client.CreateKey(c.ctx, r.VaultID,
		client.CreateOptions{Curve: r.Curve, Scheme: r.Scheme, LowPriority: r.LowPriority})
}

type getKeyRequest struct {
	vaultRequest
	PublicKey hexField `json:"public_key"`
	Address   string   `json:"address"`
}

func (c *call) getKey(r *getKeyRequest) (*client.Key, error) {
	switch {
	case countTrue(r.VaultID != "", r.PublicKey != nil, r.Address != "") != 1:
		return nil, newArgumentError("expected exactly one of vault_id, public_key and address")
	case r.PublicKey != nil:
		return c.Client.FindKey(c.ctx, r.PublicKey)
	case r.Address != "":
		return c.Client.FindKeyByAddress(c.ctx, r.Address)
	}
	return c.Client.GetKey(c.ctx, r.VaultID)
}

type listKeysRequest struct {
	pageRequest
	After string `json:"after"`
}

// collectPage returns the first elements of a listing, and whether another follows.
func collectPage[T any](c *call, r *pageRequest, listing iter.Seq2[T, error]) (page []T, hasMore bool, _ error) {
	pageSize, err := r.getPageSize()
	if err != nil {
		return nil, false, err
	}
	page = []T{} // JSON has no null in place of a list.
	for element, err := range listing {
		if err != nil || len(page) == pageSize {
			return page, true, err
		}
		page = append(page, element)
		c.restartTimeout()
	}
	return page, false, nil
}

func (c *call) listKeys(r *listKeysRequest) (map[string]any, error) {
	keys, hasMore, err := collectPage(c, &r.pageRequest, c.Client.ListKeys(c.ctx, r.After))
	if len(keys) > 0 {
		r.After = keys[len(keys)-1].VaultID
	}
	return map[string]any{"keys": keys, "next": r.After, "has_more": hasMore}, err
}

func (c *call) checkKey(r *vaultRequest) (*keyforgev1.CheckKeyResponse, error) {
	return c.Client.CheckKey(c.ctx, r.VaultID)
}

func (c *call) reshareKey(r *vaultRequest) (*client.Key, error) {
	return c.Client.ReshareKeyWithSigner(c.ctx, r.VaultID, c.SpendingKey)
}

func (c *call) getVault(r *vaultRequest) (*client.VaultStatus, error) {
	return c.Client.GetVault(c.ctx, r.VaultID)
}

func (c *call) reopenKey(r *vaultRequest) (*client.VaultStatus, error) {
	return c.Client.ReopenKey(c.ctx, r.VaultID)
}

type networkRequest struct {
	vaultRequest
	Network string `json:"network"`
}

type getAddressRequest struct {
	networkRequest
	Chain string `json:"chain"`
	Path  string `json:"path"`
}

// getAddress fails while nobody could spend a deposit. A program would not read a warning.
func (c *call) getAddress(r *getAddressRequest) (map[string]string, error) {
	key, err := c.Client.GetKey(c.ctx, r.VaultID)
	if err != nil {
		return nil, err
	}
	derived, err := key.DeriveNetworkAddress(r.Chain, r.Network)
	if err == nil && r.Path != "" {
		var extended *client.ExtendedKey
		if extended, err = c.Client.ExtendKey(c.ctx, key); err == nil {
			derived, err = extended.DeriveAddress(r.Path, r.Chain, r.Network)
		}
	}
	return map[string]string{"address": derived}, cmp.Or(err, c.Client.CheckSpendable(c.ctx))
}

func (c *call) getDescriptor(r *networkRequest) (*client.Descriptor, error) {
	key, err := c.Client.GetExtendedKey(c.ctx, r.VaultID)
	if err != nil {
		return nil, err
	}
	descriptor, err := key.GetDescriptor(r.Network)
	return descriptor, cmp.Or(err, c.Client.CheckSpendable(c.ctx))
}

func (c *call) getSpendingKey(*struct{}) (*client.SpendingKeyStatus, error) {
	return c.Client.GetSpendingKey(c.ctx)
}

func (c *call) getStatus(*struct{}) (*keyforgev1.GetStatusResponse, error) {
	return c.Client.GetStatus(c.ctx)
}
