package localcluster

import (
	"bufio"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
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
	// MetricsByNode holds the latest metrics of each referee that is running and not paused.
	MetricsByNode map[string]map[string]float64
}

// TakeSample reads the usage of every node and the metrics of every referee.
func (c *Cluster) TakeSample() *Sample {
	c.meter.SampleProcess(TestbedName, os.Getpid())
	c.sampleNodes(c.Nodes)
	sample := &Sample{UsageByNode: c.meter.GetUsageByNode(), MetricSums: make(map[string]float64),
		MetricMaxima: make(map[string]float64)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample.MetricsByNode = make(map[string]map[string]float64)
	for process, state := range c.states {
		if process.IsRunning() && state.pauseCount == 0 {
			sample.MetricsByNode[process.Node.Name] = state.metrics
		}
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
					if metrics, err := ScrapeMetrics(node.TelemetryAddress); err == nil {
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

// ScrapeMetrics returns the value of each series, whose key is its name with its labels.
func ScrapeMetrics(telemetryAddress string) (map[string]float64, error) {
	response, err := scrapeClient.Get("http://" + telemetryAddress + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	metrics := make(map[string]float64)
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if series, text, _ := strings.Cut(lines.Text(), " "); series != "#" {
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				metrics[series] = value
			}
		}
	}
	return metrics, lines.Err()
}
