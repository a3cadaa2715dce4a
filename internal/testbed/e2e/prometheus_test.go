//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	repositoryRoot      = "../../../"
	prometheusDirectory = repositoryRoot + "deploy/prometheus/"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func listAlertNames(t *testing.T) (names []string) {
	for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllSubmatch(readFile(t,
		prometheusDirectory+"alerts.yml"), -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestEachAlertLinksToItsRunbook(t *testing.T) {
	rules, runbooks := readFile(t, prometheusDirectory+"alerts.yml"), readFile(t, repositoryRoot+"docs/runbooks.md")
	for _, name := range listAlertNames(t) {
		if !bytes.Contains(runbooks, []byte("# "+name+"\n")) ||
			!bytes.Contains(rules, []byte("runbooks.md#"+strings.ToLower(name)+"\n")) {
			t.Errorf("the alert %s lacks a section of docs/runbooks.md, or the link to it", name)
		}
	}
}

func TestAlertsAndRunbooksNameOnlyExportedMetrics(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	_, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	// A new leader omits the values that it does not know yet.
	newLifecycle(ctx, t, c).waitUntil(func() error {
		var exported bytes.Buffer
		for _, node := range c.Nodes {
			response, err := http.Get("http://" + node.TelemetryAddress + "/metrics")
			requireNoError(t, err)
			_, err = exported.ReadFrom(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
		}
		for _, path := range []string{prometheusDirectory + "alerts.yml", repositoryRoot + "docs/runbooks.md"} {
			for _, name := range regexp.MustCompile(`keyforge_\w+`).FindAllString(string(readFile(t, path)), -1) {
				if !regexp.MustCompile(`\n` + name + `\b`).Match(exported.Bytes()) {
					return fmt.Errorf("%s names the metric %s, which no node exports", path, name)
				}
			}
		}
		return nil
	})
}

// prometheusServer is a Prometheus process with the files of deploy/prometheus, with shorter durations.
type prometheusServer struct {
	t             *testing.T
	address       string
	checkedAlerts []string
	alertmanager  *alertmanager
}

// startPrometheus replaces the range of every rule with window, such as "[8s]".
func startPrometheus(t *testing.T, program string, nodes []*cluster.Node, window string) *prometheusServer {
	p, directory := &prometheusServer{t: t, alertmanager: startAlertmanager(t)}, t.TempDir()
	copyMonitoringFile(t, "prometheus.yml", directory,
		map[string]string{`_interval: \w+`: "_interval: 500ms", `127\.0\.0\.1:\d+`: p.alertmanager.address})
	copyMonitoringFile(t, "alerts.yml", directory, map[string]string{` for: \w+`: " for: 1s", `\[\d+[mh]\]`: window})
	var targets []string
	for _, node := range nodes {
		targets = append(targets, node.TelemetryAddress)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "targets.json"), fmt.Appendf(nil, `[{"targets": ["%s"]}]`,
		strings.Join(targets, `", "`)), 0o600))

	p.address = startMonitoringProgram(t, program, directory, "--config.file=prometheus.yml", "--storage.tsdb.path=data")
	p.waitForQuery(fmt.Sprintf("count(keyforge_ready == 1) == %d and keyforge:ledger_verdicts:max", len(nodes)), nil)
	p.waitUntilClear()
	return p
}

// runQuery returns the label alertname of each series in the result of an instant query.
func (p *prometheusServer) runQuery(query string) (alertNames []string, err error) {
	response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var body struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	err = json.NewDecoder(response.Body).Decode(&body)
	for _, series := range body.Data.Result {
		alertNames = append(alertNames, series.Metric["alertname"])
	}
	return slices.Sorted(slices.Values(alertNames)), err
}

// waitForQuery repeats applyLoad, which may be nil, until query has a result.
func (p *prometheusServer) waitForQuery(query string, applyLoad func()) {
	p.t.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if applyLoad != nil {
			applyLoad()
		}
		result, err := p.runQuery(query)
		if len(result) == 0 && time.Since(start) < testTimeout {
			continue
		}
		active, _ := p.runQuery("count by (alertname) (ALERTS)")
		if len(result) == 0 {
			p.t.Fatalf("%s has no result after %s (error %v); active alerts: %v", query, testTimeout, err, active)
		}
		p.t.Logf("%4.1f s until %s; active alerts: %v", time.Since(start).Seconds(), query, active)
		return
	}
}

func (p *prometheusServer) waitUntilFiring(applyLoad func(), names ...string) {
	p.t.Helper()
	for _, name := range names {
		p.waitForQuery(fmt.Sprintf(`ALERTS{alertname=%q, alertstate="firing"}`, name), applyLoad)
		p.waitForNotification(name, "firing")
	}
	p.checkedAlerts = append(p.checkedAlerts, names...)
}

// waitUntilClear returns once no alert has been pending or firing for a second.
func (p *prometheusServer) waitUntilClear() {
	p.t.Helper()
	p.waitForQuery("absent(ALERTS) and absent_over_time(ALERTS[1s])", nil)
	for _, name := range p.checkedAlerts {
		p.waitForNotification(name, "resolved")
	}
}

func (p *prometheusServer) waitForNotification(alertName, status string) {
	p.t.Helper()
	for start := time.Now(); !p.alertmanager.hasNotified(alertName, status); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > testTimeout {
			p.t.Fatalf("Alertmanager has not reported %s as %s after %s", alertName, status, testTimeout)
		}
	}
}
