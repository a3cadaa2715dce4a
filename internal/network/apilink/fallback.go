package apilink

import (
	"net/http"
	"time"
)

// fallbackDelay is how long a connection through Options.Dial may take before Options.FallbackDial is tried too.
const fallbackDelay = 400 * time.Millisecond

type dialResult struct {
	connection *http.ClientConn
	err        error
}

func (l *Link) startDial(dial DialFunc) <-chan dialResult {
	results := make(chan dialResult, 1)
	go func() {
		connection, err := l.dialConnection(dial)
		results <- dialResult{connection, err}
	}()
	return results
}

func discardDial(results <-chan dialResult) {
	if result := <-results; result.err == nil {
		_ = result.connection.Close()
	}
}

// dialWithFallback returns the first connection that completes its handshake, or the error of Options.Dial.
func (l *Link) dialWithFallback() (*http.ClientConn, error) {
	if l.options.FallbackDial == nil {
		return l.dialConnection(l.options.Dial)
	}
	direct := l.startDial(l.options.Dial)
	var fallback <-chan dialResult
	var directErr error
	for timeout := time.After(fallbackDelay); direct != nil || fallback != nil; {
		var result dialResult
		select {
		case result = <-direct:
			direct, directErr = nil, result.err
		case result = <-fallback:
			fallback = nil
		case <-timeout:
		}
		if result.connection != nil {
			if direct != nil {
				go discardDial(direct)
			} else if fallback != nil {
				go discardDial(fallback)
			}
			return result.connection, nil
		}
		if timeout != nil {
			timeout, fallback = nil, l.startDial(l.options.FallbackDial)
		}
	}
	return nil, directErr
}
