package proxy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"
)

var serverHost, clientHost, otherHost = GetHost(0), GetHost(1), GetHost(300)

// startEchoServer returns a network and the address of its proxy for an echo server on serverHost.
func startEchoServer(t *testing.T, roundTrip time.Duration) (*Network, string) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 to the loopback interface")
	}
	network := NewNetwork(roundTrip)
	t.Cleanup(network.Close)
	address, err := network.Forward("127.0.0.1:0", serverHost)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(serverHost, address.Port()).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return network, address.String()
}

func dialFrom(t *testing.T, host netip.Addr, address string) net.Conn {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(host, 0))}
	connection, err := dialer.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

func exchangeByte(connection net.Conn, timeout time.Duration) error {
	_, writeErr := connection.Write([]byte{1})
	deadlineErr := connection.SetReadDeadline(time.Now().Add(timeout))
	_, readErr := connection.Read(make([]byte, 1))
	return errors.Join(writeErr, deadlineErr, readErr)
}

func TestPartitionBlocksOnlyItsHostUntilHealed(t *testing.T) {
	network, address := startEchoServer(t, 0)
	established := dialFrom(t, clientHost, address)
	if err := exchangeByte(established, time.Minute); err != nil {
		t.Fatal(err)
	}
	heal := network.Partition(clientHost)
	connections := []net.Conn{established, dialFrom(t, clientHost, address)}
	for index, connection := range connections {
		if err := exchangeByte(connection, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d: error %v, expected a timeout", index, err)
		}
	}
	if err := exchangeByte(dialFrom(t, otherHost, address), time.Minute); err != nil {
		t.Errorf("another host: %v", err)
	}
	heal()
	for index, connection := range connections {
		if err := exchangeByte(connection, time.Minute); err != nil {
			t.Errorf("connection %d after healing: %v", index, err)
		}
	}
}

func TestDelaysAccumulate(t *testing.T) {
	network, address := startEchoServer(t, 40*time.Millisecond)
	defer network.AddDelay(serverHost, 30*time.Millisecond)()
	defer network.AddDelay(clientHost, 20*time.Millisecond)()
	defer network.AddDelay(otherHost, time.Hour)()
	start := time.Now()
	if err := exchangeByte(dialFrom(t, clientHost, address), time.Minute); err != nil ||
		time.Since(start) < 90*time.Millisecond {
		t.Fatalf("round trip %v, error %v; expected at least 90ms", time.Since(start), err)
	}
}

func TestStreamLargerThanWindowArrivesIntact(t *testing.T) {
	_, address := startEchoServer(t, 10*time.Millisecond)
	connection := dialFrom(t, clientHost, address)
	sent, received := make([]byte, 3*windowSize), make([]byte, 3*windowSize)
	rand.Read(sent)
	go func() { _, _ = connection.Write(sent) }()
	if _, err := io.ReadFull(connection, received); err != nil || !bytes.Equal(sent, received) {
		t.Fatalf("the echo differs from the input, error %v", err)
	}
}
