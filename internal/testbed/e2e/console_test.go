//go:build linux

package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestConsoleShowsKeysOnlyAtItsSecretLink(t *testing.T) {
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "private-vault-name", client.CreateOptions{})
	requireNoError(t, err)
	relay := exec.CommandContext(ctx, programs.Keyforge, "console", "--profile", c.GetProfilePath())
	output, err := relay.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, relay.Start())
	t.Cleanup(func() {
		_ = relay.Process.Kill()
		_ = relay.Wait()
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	link := strings.TrimSpace(line)
	for url, expectedStatus := range map[string]int{link: http.StatusOK, link[:len(link)-2] + "/": http.StatusNotFound, link + "evidence/1": http.StatusNotFound} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != expectedStatus || strings.Contains(string(body), key.PublicKey.String()) != (url == link) || strings.Contains(string(body), key.VaultID) {
			t.Errorf("%s returned status %d and %q, expected status %d, and the public key only on the page", url, response.StatusCode, body, expectedStatus)
		}
	}
}
