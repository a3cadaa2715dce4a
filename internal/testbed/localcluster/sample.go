package localcluster

import (
	"bufio"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
)

const scrapeTimeout = 500 * time.Millisecond

// TestbedName is the key of the testbed's own process in Sample.UsageByNode.
const TestbedName = "keyforge-testbed"

var scrapeClient = &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Sample is the state of all counters at one time.
type Sample struct {
	// UsageByNode includes the processes that were killed.
	UsageByNode map[string]usage.Usage
	// MetricSums adds, and MetricMaxima compares, each metric over all processes that a referee has had.
	MetricSums, MetricMaxima map[string]float64
}

// TakeSample reads the usage of every node and the metrics of every referee.
func (c *Cluster) TakeSample() *Sample {
	c.meter.SampleProcess(TestbedName, os.Getpid())
	c.sampleNodes(c.Nodes)
	sample := &Sample{UsageByNode: c.meter.GetUsageByNode(), MetricSums: make(map[string]float64), MetricMaxima: make(map[string]float64)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, state := range c.states {
		for name, value := range state.metrics {
			sample.MetricSums[name] += value
			sample.MetricMaxima[name] = max(sample.MetricMaxima[name], value)
		}
	}
	return sample
}

func (c *Cluster) sampleNodes(nodes []*cluster.Node) {
	var scrapes sync.WaitGroup
	for _, node := range nodes {
		c.withState(node, func(process *cluster.Process, state *processState) {
			if !process.IsRunning() {
				return
			}
			c.meter.SampleProcess(node.Name, process.PID)
			if node.Role == cluster.RoleReferee && state.pauseCount == 0 {
				scrapes.Go(func() {
					// A replica that is starting serves no metrics yet, and has counted nothing.
					if metrics, err := scrapeMetrics(node); err == nil {
						c.mutex.Lock()
						defer c.mutex.Unlock()
						state.metrics = metrics
					}
				})
			}
		})
	}
	scrapes.Wait()
}

// scrapeMetrics returns the value of each series, whose key is its name with its labels.
func scrapeMetrics(node *cluster.Node) (map[string]float64, error) {
	response, err := scrapeClient.Get("http://" + node.TelemetryAddress + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	metrics := make(map[string]float64)
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if series, text, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(series, "keyforge_") {
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				metrics[series] = value
			}
		}
	}
	return metrics, lines.Err()
}
