package apiserver

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// The names of the limits, besides those of the request classes.
const (
	limitConnections    = "connections"
	limitHandshakes     = "handshakes"
	limitAuthentication = "authentication"
	limitMemory         = "memory"
)

const refusalLogInterval = 10 * time.Second

// refusalLog counts what the API's limits refuse or close, and logs one case per limit and refusalLogInterval.
type refusalLog struct {
	logger         *slog.Logger
	counters       *prometheus.CounterVec
	samplerByLimit map[string]*rate.Sometimes
}

func newRefusalLog(logger *slog.Logger, registerer prometheus.Registerer) *refusalLog {
	log := &refusalLog{logger: logger, samplerByLimit: make(map[string]*rate.Sometimes),
		counters: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "keyforge_api_refusals_total",
			Help: "Requests and connections that a limit of the API refused or closed."}, []string{"limit"})}
	limits := []string{limitConnections, limitHandshakes, limitAuthentication, limitMemory}
	for _, class := range requestClasses {
		limits = append(limits, class.name)
	}
	for _, limit := range limits {
		log.counters.WithLabelValues(limit)
		log.samplerByLimit[limit] = &rate.Sometimes{Interval: refusalLogInterval}
	}
	return log
}

func (l *refusalLog) recordRefusal(limit, origin string) {
	l.counters.WithLabelValues(limit).Inc()
	l.samplerByLimit[limit].Do(func() { l.logger.Warn("an API limit refused a caller", "limit", limit, "caller", origin) })
}
