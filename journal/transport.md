# Links between nodes

## Problem

A unanimous key takes about 155 messages, and most of them wake an operator process that was idle. At 1,000 keys a second, every 10 µs per message costs 1.5 cores. Earlier measurements on this machine type put a 2 KB message at 239 µs on a gRPC stream and 133 µs as a frame on `crypto/tls`, so links are plain frames, and the question was how much of the 133 µs could go.

## Method

`BenchmarkFanOut` in `internal/network/transport`: one server exchanges 31,000 messages of 2 KB a second with 300 echo processes (GOMAXPROCS=1) over loopback. It reports user plus system CPU per message, so server plus client is the cost at both ends. 32-core AMD EPYC VM, shared with builds; variants alternated, three runs each, all listed.

## Options

| change | server µs | client µs |
|---|---|---|
| `syscall.Read` and `syscall.Write`, as `net.Conn` uses | 27.2, 29.2, 27.6 | 92.1, 98.8, 91.7 |
| `syscall.RawSyscall` (kept) | 27.1, 26.7, 26.9 | 57.6, 54.1, 55.5 |

An ordinary system call wakes the Go runtime's monitor thread if it sleeps, which it does in a mostly idle process; the monitor then polls every 20 µs. The descriptors are non-blocking, so the scheduler need not know about these calls. The gain is 31% of the total and is all in the idle processes, which fits that explanation. The price: a monitor that sleeps preempts nothing. It wakes at the next timer, which the keepalive ticker puts at most 1 s away.

| change | server µs | client µs |
|---|---|---|
| a few flusher goroutines shared by all links (7e61604) | 27.3, 27.6, 26.6 | 56.0, 62.8, 60.0 |
| one writer goroutine per link (kept) | 25.0, 23.8, 22.8 | 55.0, 58.7, 50.2 |

**Wrong guess.** The first design expected a broadcast that wakes one goroutine to beat one that wakes 31. It was no cheaper at GOMAXPROCS 1, 2 or 8: a goroutine switch is small beside a loopback write, which also runs the receiver's TCP input and wakes its process. Shared flushers also needed non-blocking writes and a second path for full sockets. They were removed.

| server's GOMAXPROCS (measured with shared flushers) | server µs |
|---|---|
| 1 | 16.6, 18.7, 18.6 |
| 2 | 27.8, 27.3, 27.8 |
| 8 | 37.5, 40.5, 41.8 |

Spare threads spin and wake each other, so the same traffic costs twice as much on eight as on one. Hence the `max_procs` setting, which defaults to 1 for operators, and the low values in development clusters.

## Decisions without a measurement

- **A full queue closes the link.** Dropping one message would leave a gap that neither side notices. After a close both sides get `HandleConnect` and resend, as after any other loss.
- **Rate limits delay the reader** instead of dropping. TCP then pushes back on that peer alone. The limits belong to the identity, not the connection, and count ciphertext, so neither reconnecting nor TLS padding evades them.
- **Silence is counted in ticks, and only while the reader waits for the socket.** With elapsed time, a process that was paused or overloaded would close all of its healthy links at once.
- **Keepalives need no reply.** A reply would have to come from the reader, which backpressure may block.
- **Handshake slots rotate, and evict after 1 s.** A plain semaphore lets 512 idle connections lock everyone out for a whole timeout. Immediate eviction would let 3,000 operators that reconnect at once evict each other.
- **Not done: skipping the read that returns EAGAIN** after a short read. Readiness is edge-triggered, so a FIN that arrived with the data would go unnoticed until the next keepalive.
