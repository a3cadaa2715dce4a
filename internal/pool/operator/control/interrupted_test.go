package control

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
)

func TestCallThatTheDaemonsExitInterruptsIsUnavailable(t *testing.T) {
	for _, response := range []string{"", "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{"} {
		directory := t.TempDir()
		startServer(t, directory, fakeService{})() // It creates the socket's directory.
		listener, err := callWithSocketAddress(directory, func(address string) (net.Listener, error) {
			_ = os.Remove(address) // Listen reports a socket that remains.
			return net.Listen("unix", address)
		})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if connection, err := listener.Accept(); err == nil {
				_, _ = http.ReadRequest(bufio.NewReader(connection))
				_, _ = connection.Write([]byte(response))
				_ = connection.Close()
			}
		}()
		_, err = NewClient(directory).ExportShare(t.Context(), testShare.PublicKey, nil)
		if _ = listener.Close(); !errors.Is(err, ErrUnavailable) {
			t.Errorf("after the response %q the error is %v, expected ErrUnavailable", response, err)
		}
	}
}
