// Package netdial opens TCP connections so that slow or failing DNS delays only the first one to a host.
package netdial

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// lookupTimeout covers a resolver that tries three name servers twice, for 5 s each.
	lookupTimeout = 30 * time.Second
	// minLookupInterval limits the queries that a redial loop causes.
	minLookupInterval = time.Second
	// connectTimeout applies to each IP address, and covers one retransmission of the SYN.
	connectTimeout = 2 * time.Second
	// addressDelay separates the attempts at the addresses of one host.
	addressDelay = 100 * time.Millisecond
)

// Dialer connects to a host's last known addresses, and refreshes them in the background. An address may be
// stale, so the caller must authenticate the peer and dial again after a failure. It is safe for concurrent use.
type Dialer struct {
	// SourceHost is the local IP address. Empty lets the kernel choose.
	SourceHost string
	// AttemptInterval, if not zero, is the period of further attempts while the first one has no result. The kernel
	// retransmits a dropped SYN only after 1 s.
	AttemptInterval time.Duration

	mutex        sync.Mutex
	lookupByHost map[string]*hostLookup
	// dialCounts is indexed by HOST:PORT.
	dialCounts map[string]uint
}

// hostLookup is one query. Dialer.mutex guards its fields.
type hostLookup struct {
	// addresses are those of the last successful query.
	addresses []string
	err       error
	// endTime is zero until done is closed.
	endTime time.Time
	done    chan struct{}
}

// DialContext has the signature of net.Dialer.DialContext.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	// The callers' own keepalives also detect a paused peer.
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	if source := net.ParseIP(d.SourceHost); source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: source}
	}
	dialIP := func(ctx context.Context, ip string) (net.Conn, error) {
		return dialRepeatedly(ctx, d.AttemptInterval, func(ctx context.Context) (net.Conn, error) {
			return dialer.DialContext(ctx, network, net.JoinHostPort(ip, port))
		})
	}
	if host == "" || net.ParseIP(host) != nil {
		return dialIP(ctx, host)
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialFirstReachable(ctx, d.rotateAddresses(address, addresses), dialIP)
}

// rotateAddresses starts each dial of target at the next of addresses. The kernel of a paused peer still accepts
// connections, so a fixed order would never leave it.
func (d *Dialer) rotateAddresses(target string, addresses []string) []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.dialCounts == nil {
		d.dialCounts = make(map[string]uint)
	}
	firstIndex := d.dialCounts[target] % uint(max(len(addresses), 1))
	d.dialCounts[target]++
	return slices.Concat(addresses[firstIndex:], addresses[:firstIndex])
}

// dialRepeatedly starts one attempt per interval, or only one if interval is 0, and returns the first result.
func dialRepeatedly(
	ctx context.Context, interval time.Duration, dial func(context.Context) (net.Conn, error),
) (connection net.Conn, err error) {
	if interval == 0 {
		return dial(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstResult sync.Once
	var attempts sync.WaitGroup
	for {
		attempts.Go(func() {
			opened, dialErr := dial(ctx)
			firstResult.Do(func() { connection, err = opened, dialErr })
			cancel()
			if dialErr == nil && opened != connection {
				_ = opened.Close()
			}
		})
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			attempts.Wait()
			return connection, err
		}
	}
}

// resolveHost waits for a query only if none has ever succeeded for host.
func (d *Dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	lookup, addresses := d.refreshLookup(ctx, host)
	if len(addresses) > 0 {
		return addresses, nil
	}
	select {
	case <-lookup.done:
		return lookup.addresses, lookup.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *Dialer) refreshLookup(ctx context.Context, host string) (_ *hostLookup, knownAddresses []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	lookup := &hostLookup{done: make(chan struct{})}
	if previous := d.lookupByHost[host]; previous != nil {
		if previous.endTime.IsZero() || time.Since(previous.endTime) < minLookupInterval {
			return previous, previous.addresses
		}
		lookup.addresses = previous.addresses
	}
	if d.lookupByHost == nil {
		d.lookupByHost = make(map[string]*hostLookup)
	}
	d.lookupByHost[host] = lookup
	resolver := net.DefaultResolver
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		addresses, err := resolver.LookupHost(ctx, host)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		lookup.err, lookup.endTime = err, time.Now()
		if err == nil {
			lookup.addresses = addresses
		}
		close(lookup.done)
	}()
	return lookup, lookup.addresses
}

// dialFirstReachable starts one attempt per addressDelay, and returns the first connection or the last error.
func dialFirstReachable(
	ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error),
) (connection net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var attempts sync.WaitGroup
	for index, address := range addresses {
		attempts.Go(func() {
			select {
			case <-time.After(time.Duration(index) * addressDelay):
			case <-ctx.Done():
			}
			opened, dialErr := dial(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			if connection == nil {
				connection, err = opened, dialErr
			} else if dialErr == nil {
				_ = opened.Close()
			}
			if dialErr == nil {
				cancel()
			}
		})
	}
	attempts.Wait()
	return connection, err
}
