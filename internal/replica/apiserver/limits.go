package apiserver

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	callerRetryDelay = 100 * time.Millisecond
	// unknownKeyRate limits the read barriers per second, and their burst, for keys that the local ledger lacks.
	unknownKeyRate    = 100
	maxOtherCallCount = 512
)

// requestClass selects a quota. Each caller has its own for each class, so its watchers cannot delay its creates.
type requestClass int

const (
	classSession requestClass = iota
	classSign
	classRead
	classWatch
	classBulk
	classOther
)

// requestClasses bounds the number of requests in each class. memoryBudget bounds their bytes.
var requestClasses = [...]struct {
	name     string
	maxCount int
}{
	classSession: {"create", 8192},
	classSign:    {"sign", 4096},
	classRead:    {"read", 8192},
	classWatch:   {"watch", 1024},
	classBulk:    {"bulk", 16},
	classOther:   {"other", maxOtherCallCount},
}

func classifyRequest(path string) requestClass {
	switch path {
	case keyforgev1.KeyforgeServiceCreateKeyProcedure, keyforgev1.KeyforgeServiceReshareKeyProcedure:
		return classSession
	case keyforgev1.KeyforgeServiceSignProcedure:
		return classSign
	case keyforgev1.KeyforgeServiceGetKeyProcedure, keyforgev1.KeyforgeServiceGetSessionProcedure, apilink.ProbePath:
		return classRead
	case keyforgev1.KeyforgeServiceListVerdictsProcedure, keyforgev1.KeyforgeServiceListEventsProcedure:
		return classWatch
	case keyforgev1.KeyforgeServiceListKeysProcedure, keyforgev1.KeyforgeServiceExportLedgerProcedure,
		keyforgev1.KeyforgeServiceStreamKeyFileProcedure,
		keyforgev1.KeyforgeServiceBackUpRefereeProcedure, keyforgev1.KeyforgeServiceReadArchivePageProcedure:
		return classBulk
	default:
		return classOther
	}
}

// getAccountName names the caller in quotas and logs. The certificates of one tenant share an account,
// and an administrator has its own.
func (c caller) getAccountName() string {
	if c.tenant != "" && !c.isAdministrator {
		return "tenant " + c.tenant
	}
	return "key " + c.key.String()
}

type quotaKey struct {
	account string
	class   requestClass
}

// requestQuotas counts the running requests. The zero value is empty.
type requestQuotas struct {
	mutex  sync.Mutex
	counts map[quotaKey]int
}

func (q *requestQuotas) acquireSlot(key quotaKey, maxCount int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts[key] >= maxCount {
		return &refusal.Error{Reason: refusal.Overloaded, RetryAfter: callerRetryDelay,
			Message: fmt.Sprintf("%s has %d concurrent requests of class %s on this replica; read their responses first",
				key.account, maxCount, requestClasses[key.class].name)}
	}
	if q.counts == nil {
		q.counts = make(map[quotaKey]int)
	}
	q.counts[key]++
	return nil
}

func (q *requestQuotas) releaseSlot(key quotaKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.counts[key]--
}

// admitRequest charges the request and its connection to origin. After success, the caller calls release.
func (s *server) admitRequest(request *http.Request, origin caller) (call *callMemory, release func(), err error) {
	key := quotaKey{origin.getAccountName(), classifyRequest(request.URL.Path)}
	var forwarder string
	if origin.isForwarded {
		peerKey, _ := identity.GetPeerKey(*request.TLS) // Authentication has checked it.
		forwarder = "replica " + peerKey.String()
	}
	s.connections.recordUse(request.Context(), cmp.Or(forwarder, key.account))
	if call, err = s.chargeRequest(request, key); err == nil {
		return call, func() { s.releaseRequest(call) }, nil
	}
	if reserved, release := s.acquireReservedSlot(request, key, forwarder); reserved != nil {
		reserved.limitError = err
		return reserved, release, nil
	}
	return nil, nil, err
}

func (s *server) chargeRequest(request *http.Request, key quotaKey) (*callMemory, error) {
	if err := s.quotas.acquireSlot(key, requestClasses[key.class].maxCount); err != nil {
		s.refusals.recordRefusal(requestClasses[key.class].name, key.account)
		return nil, err
	}
	call := &callMemory{requestSize: int(min(request.ContentLength, maxRequestSize))}
	if call.requestSize < 0 {
		call.requestSize = maxRequestSize / messageCopyCount // The body is buffered once before it is measured.
	}
	var err error
	if call.reservation, err = s.memory.reserveMemory(key, estimateCallMemory(call.requestSize)); err != nil {
		s.releaseRequest(call)
	}
	return call, err
}

func (s *server) releaseRequest(call *callMemory) {
	call.releaseMemory()
	s.quotas.releaseSlot(call.key)
}
