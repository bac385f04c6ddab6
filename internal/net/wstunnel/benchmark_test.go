//go:build linux

package wstunnel_test

import (
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/net/wstunnel"
	"hushmarket.example/hush/internal/testutil"
)

// A phone on the data setting low exchanges about these frames once in frameInterval.
const (
	phoneCount, requestSize, answerSize = 3000, 1400, 4200
	frameInterval                       = 1500 * time.Millisecond
	peerURLVariable, peerCountVariable  = "WSTUNNEL_PEER_URL", "WSTUNNEL_PEER_FRAMES"
)

// BenchmarkPhones reports what a server pays for each frame and connection, with and without the tunnel. The phones run in a child process.
func BenchmarkPhones(b *testing.B) {
	if url := os.Getenv(peerURLVariable); url != "" {
		runPhones(b, url, testutil.RequireValue(strconv.Atoi(os.Getenv(peerCountVariable))))
	}
	for _, scheme := range []string{"tcp", "wss"} {
		b.Run(scheme, func(b *testing.B) { servePhones(b, scheme) })
	}
}

func measureCPU() time.Duration {
	var usage syscall.Rusage
	testutil.PanicOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureMemory() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

func servePhones(b *testing.B, scheme string) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	direct, webSockets := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0")), testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	listener, address := wstunnel.MergeListeners(direct, webSockets, certified.TLS), map[string]net.Addr{"tcp": direct.Addr(), "wss": webSockets.Addr()}
	defer listener.Close()
	var poller netpoll.Poller
	answer, answered := make([]byte, answerSize), make(chan struct{}, phoneCount)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				socket, request, size := netpoll.NewSocket(conn, 1<<20, time.Minute), make([]byte, requestSize), 0
				_, _ = io.ReadFull(socket.GetStream(), request[:1])
				poller.StartServing(socket, func() error {
					for {
						count, err := io.ReadFull(socket.GetStream(), request[size:])
						if size = (size + count) % requestSize; err != nil {
							return err
						}
						_, _ = socket.GetStream().Write(answer)
						answered <- struct{}{}
					}
				}, func(error) { socket.Close() })
			}()
		}
	}()
	waitForFrames := func(count int) {
		for range count * phoneCount {
			<-answered
		}
	}
	const frameCount = 4
	idleSize := measureMemory()
	peer := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Phones", "-test.benchtime=1x")
	peer.Env = append(os.Environ(), fmt.Sprintf("%s=%s://%s", peerURLVariable, scheme, address[scheme]), fmt.Sprintf("%s=%d", peerCountVariable, frameCount+1))
	input := testutil.RequireValue(peer.StdinPipe())
	testutil.RequireNoError(b, peer.Start())
	waitForFrames(1)
	startCPU := measureCPU()
	waitForFrames(frameCount)
	b.ReportMetric(float64((measureCPU()-startCPU).Microseconds())/(frameCount*phoneCount), "µs/frame")
	b.ReportMetric(float64(measureMemory()-idleSize)/phoneCount, "B/connection")
	input.Close()
	testutil.RequireNoError(b, peer.Wait())
}

// runPhones ends the process once its standard input is closed.
func runPhones(b *testing.B, url string, frameCount int) {
	client := httptest.NewTLSServer(nil).Client() // Every such server has the same certificate.
	conns := make([]net.Conn, phoneCount)
	for index := range conns {
		if url[:3] == "tcp" {
			conns[index] = testutil.RequireValue(net.Dial("tcp", url[len("tcp://"):]))
		} else {
			socket, _, err := websocket.Dial(b.Context(), url, &websocket.DialOptions{HTTPClient: client})
			testutil.RequireNoError(b, err)
			conns[index] = websocket.NetConn(b.Context(), socket, websocket.MessageBinary)
		}
		testutil.RequireValue(conns[index].Write([]byte{0}))
	}
	for index, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() {
			time.Sleep(frameInterval * time.Duration(index) / phoneCount)
			for range frameCount {
				_, _ = conn.Write(make([]byte, requestSize))
				time.Sleep(frameInterval)
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}
