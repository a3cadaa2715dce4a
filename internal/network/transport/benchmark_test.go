package transport

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	echoServerVariable = "TRANSPORT_ECHO_SERVER"
	echoSeedVariable   = "TRANSPORT_ECHO_SEED"
	processCount       = 300
	fanOut             = 31
)

// countingHandler counts links and messages, and returns each message through echo if that is set.
type countingHandler struct {
	echo                    message.Sender
	linkCount, messageCount atomic.Int64
}

func (h *countingHandler) HandleMessage(from signature.PublicKey, m message.Message) {
	h.messageCount.Add(1)
	if h.echo != nil {
		h.echo.Send(from, m)
	}
}
func (h *countingHandler) HandleConnect(signature.PublicKey)    { h.linkCount.Add(1) }
func (h *countingHandler) HandleDisconnect(signature.PublicKey) { h.linkCount.Add(-1) }

// BenchmarkFanOut measures CPU per 2 KB message, over both ends, between one server and 300 mostly
// idle processes. Each iteration is 1 ms long and exchanges a message with 31 of them.
//
//	go test ./internal/network/transport -run '^$' -bench FanOut -benchtime 10000x -cpu 2
func BenchmarkFanOut(b *testing.B) {
	if address := os.Getenv(echoServerVariable); address != "" {
		runEchoProcess(b, address)
	}
	server, err := New(Options{
		KeepaliveInterval: time.Second,
		Identity:          newTestIdentity(b, processCount), Listen: "127.0.0.1:0",
		Authorize: func(signature.PublicKey) (Role, error) { return RoleOperator, nil },
	})
	if err != nil {
		b.Fatal(err)
	}
	handler := new(countingHandler)
	go server.Run(b.Context(), handler)
	keys := make([]signature.PublicKey, processCount)
	var collectors []func() time.Duration
	for seed := range keys {
		keys[seed] = newTestIdentity(b, seed).GetPublicKey()
		collectors = append(collectors, startEchoProcess(b, server.GetAddress(), seed))
	}
	waitUntil(b, "all processes are connected", func() bool { return handler.linkCount.Load() == processCount })

	m, ticker, start := newTestMessage(0, 2000), time.NewTicker(time.Millisecond), getCPUTime(b)
	for b.Loop() {
		<-ticker.C
		for range fanOut {
			server.Send(keys[rand.N(processCount)], m)
		}
	}
	waitUntil(b, "all messages have returned", func() bool { return handler.messageCount.Load() == int64(b.N*fanOut) })
	serverTime, clientTime := getCPUTime(b)-start, time.Duration(0)
	for _, collect := range collectors {
		clientTime += collect()
	}
	messageCount := float64(2 * b.N * fanOut)
	b.ReportMetric(float64(serverTime.Microseconds())/messageCount, "server-µs/message")
	b.ReportMetric(float64(clientTime.Microseconds())/messageCount, "client-µs/message")
}

// startEchoProcess returns a function that stops the process and returns its CPU time after startup.
func startEchoProcess(b *testing.B, address string, seed int) func() time.Duration {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=FanOut")
	command.Env = append(os.Environ(), "GOMAXPROCS=1", echoServerVariable+"="+address,
		echoSeedVariable+"="+strconv.Itoa(seed))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StderrPipe()
	if err := command.Start(); err != nil || inputErr != nil || outputErr != nil {
		b.Fatal(err, inputErr, outputErr)
	}
	return func() time.Duration {
		input.Close()
		text, _ := io.ReadAll(output)
		elapsed, parseErr := time.ParseDuration(string(text))
		if err := command.Wait(); err != nil || parseErr != nil {
			b.Fatal(err, parseErr)
		}
		return elapsed
	}
}

// runEchoProcess echoes messages until standard input closes, then prints its CPU time and exits.
func runEchoProcess(b *testing.B, address string) {
	seed, _ := strconv.Atoi(os.Getenv(echoSeedVariable))
	endpoint, err := New(Options{Identity: newTestIdentity(b, seed), KeepaliveInterval: time.Second})
	if err != nil {
		b.Fatal(err)
	}
	endpoint.Dial(Peer{Key: newTestIdentity(b, processCount).GetPublicKey(), Role: RoleCoordinator, Address: address})
	go endpoint.Run(context.Background(), &countingHandler{echo: endpoint})
	start := getCPUTime(b)
	_, _ = io.Copy(io.Discard, os.Stdin)
	_, _ = os.Stderr.WriteString((getCPUTime(b) - start).String())
	os.Exit(0)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
