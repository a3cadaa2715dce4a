package apiserver

import (
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// callerHandshakeRate is the handshakes per second, and their burst, that one certificate has beside its source's.
const callerHandshakeRate = 50

// callerHandshakes gives each tenant's and administrator's certificate handshakes of its own, because the callers
// behind a load balancer have one source. See journal/bugs/shared-handshake-limit.md.
type callerHandshakes struct {
	getView func() *ledger.View

	mutex sync.Mutex
	// limiters holds, by apilink.FormatCallerProtocol, those of the keys of registry and authorityNumber.
	limiters        map[string]*rate.Limiter
	registry        *state.Registry
	authorityNumber uint32
}

// admitHandshake reports whether the ALPN names in protocols name a caller that has a handshake left. h may be nil.
func (h *callerHandshakes) admitHandshake(protocols []string) (name string, isAdmitted bool) {
	index := slices.IndexFunc(protocols, func(p string) bool { return strings.HasPrefix(p, apilink.CallerProtocolPrefix) })
	if h == nil || index < 0 {
		return "", false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if view := h.getView(); view.Registry != h.registry || view.GetAuthority().Number != h.authorityNumber {
		h.updateLimiters(view)
	}
	limiter := h.limiters[protocols[index]]
	return protocols[index], limiter != nil && limiter.Allow()
}

// updateLimiters includes revoked tenants, which can still replace their spending keys.
func (h *callerHandshakes) updateLimiters(view *ledger.View) {
	limiters := make(map[string]*rate.Limiter)
	addKey := func(key signature.PublicKey) {
		name := apilink.FormatCallerProtocol(key)
		if limiters[name] = h.limiters[name]; limiters[name] == nil {
			limiters[name] = rate.NewLimiter(callerHandshakeRate, callerHandshakeRate)
		}
	}
	for _, tenant := range view.Registry.ListTenants() {
		addKey(tenant.Key)
	}
	for _, administrator := range view.GetAuthority().Administrators {
		addKey(administrator.Key)
	}
	h.limiters, h.registry, h.authorityNumber = limiters, view.Registry, view.GetAuthority().Number
}
