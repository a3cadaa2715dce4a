package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	openLinks                           *prometheus.GaugeVec
	closedLinks, failedHandshakes       prometheus.Counter
	sentMessages, sentBytes             prometheus.Counter
	sentBatches, unsentMessages         prometheus.Counter
	receivedMessages, receivedBytes     prometheus.Counter
	malformedMessages, throttledSeconds prometheus.Counter
	droppedRepetitions                  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "keyforge_transport_" + name + "_total", Help: help})
	}
	return &metrics{
		openLinks: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "keyforge_transport_links",
			Help: "Open links, by the peer's role."}, []string{"role"}),
		closedLinks:       newCounter("closed_links", "Established links that have closed."),
		failedHandshakes:  newCounter("failed_handshakes", "Failed attempts to dial or accept a link."),
		sentMessages:      newCounter("sent_messages", "Messages queued on a link."),
		sentBytes:         newCounter("sent_bytes", "Bytes of frames written."),
		sentBatches:       newCounter("sent_batches", "Batches of coalesced frames written."),
		unsentMessages:    newCounter("unsent_messages", "Messages dropped for lack of an open link or for their size."),
		receivedMessages:  newCounter("received_messages", "Messages delivered to the node."),
		receivedBytes:     newCounter("received_bytes", "Bytes of TLS records read."),
		malformedMessages: newCounter("malformed_messages", "Received frames that did not decode."),
		throttledSeconds:  newCounter("throttled_seconds", "Time for which rate limits delayed reading."),

		droppedRepetitions: newCounter("dropped_repetitions", "Requests not sent because an equal one was in transit."),
	}
}
