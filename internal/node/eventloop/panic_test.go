package eventloop

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func changeStateAndPanic() { panic("broken invariant") }

func TestPanicUnderAnHTTPHandlerEndsTheProcessWithItsStack(t *testing.T) {
	const childVariable = "EVENTLOOP_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		loop := NewReal()
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			loop.Do(changeStateAndPanic)
		}))
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		if response, err := server.Client().Do(request); err == nil {
			response.Body.Close()
		}
		loop.Do(func() { t.Error("the loop has continued") })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	if text := string(output); child.ProcessState.ExitCode() != 2 || strings.Contains(text, "has continued") ||
		!strings.Contains(text, "broken invariant") || !strings.Contains(text, "changeStateAndPanic") {
		t.Errorf("the child ended with %s, expected status 2 with the panic's value and stack:\n%s", child.ProcessState, text)
	}
}
