//go:build linux

package e2e

import (
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// copyMonitoringFile copies a file of deploy/prometheus to directory, and replaces the matches of each pattern.
func copyMonitoringFile(t *testing.T, name, directory string, replacementByPattern map[string]string) {
	content := readFile(t, prometheusDirectory+name)
	for pattern, replacement := range replacementByPattern {
		content = regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement))
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
}

// startMonitoringProgram runs Prometheus or Alertmanager in directory, and returns its loopback address.
func startMonitoringProgram(t *testing.T, program, directory string, flags ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	address := listener.Addr().String()
	process := exec.CommandContext(t.Context(), program,
		append(flags, "--log.level=error", "--web.listen-address="+address)...)
	process.Dir, process.Stderr = directory, os.Stderr
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
	return address
}

// alertmanager is an Alertmanager process with the shipped configuration, and the receiver of its webhook.
type alertmanager struct {
	address string
	// statusByAlert holds the status of each alert's latest notification: "firing" or "resolved".
	statusByAlert sync.Map
	// firingAlerts has a key for each notified set of labels, which starts with the alert's name and a space.
	firingAlerts sync.Map
}

func startAlertmanager(t *testing.T) *alertmanager {
	a, directory := new(alertmanager), t.TempDir()
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var notification struct {
			Status      string
			GroupLabels map[string]string
			Alerts      []struct{ Status, Fingerprint string }
		}
		if json.NewDecoder(request.Body).Decode(&notification) == nil {
			a.statusByAlert.Store(notification.GroupLabels["alertname"], notification.Status)
		}
		for _, alert := range notification.Alerts {
			if alert.Status == "firing" {
				a.firingAlerts.Store(notification.GroupLabels["alertname"]+" "+alert.Fingerprint, nil)
			}
		}
	}))
	t.Cleanup(receiver.Close)
	copyMonitoringFile(t, "alertmanager.yml", directory,
		map[string]string{`url: \S+`: "url: " + receiver.URL, `(group_wait|group_interval): \w+`: "$1: 500ms"})
	a.address = startMonitoringProgram(t, cmp.Or(os.Getenv("ALERTMANAGER"), "alertmanager"), directory,
		"--config.file=alertmanager.yml", "--storage.path=data", "--cluster.listen-address=")
	return a
}

func (a *alertmanager) hasNotified(alertName, expectedStatus string) bool {
	status, _ := a.statusByAlert.Load(alertName)
	return status == expectedStatus
}

// countNotifiedAlerts returns the number of distinct firing alerts with alertName of which the receiver has heard.
func (a *alertmanager) countNotifiedAlerts(alertName string) (count int) {
	for key := range a.firingAlerts.Range {
		if strings.HasPrefix(key.(string), alertName+" ") {
			count++
		}
	}
	return count
}
