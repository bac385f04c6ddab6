package outlier_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// distantConn adds latency to received bytes, and does not limit their rate.
type distantConn struct {
	net.Conn
	reader *io.PipeReader
}

func newDistantConn(conn net.Conn, getLatency func() time.Duration) net.Conn {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	reader, writer := io.Pipe()
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for {
			buffer := make([]byte, 4096)
			size, err := conn.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{buffer[:size], time.Now().Add(getLatency())}
		}
	}()
	go func() {
		defer writer.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivalTime))
			_, _ = writer.Write(next.data) // It fails only after Close.
		}
	}()
	return distantConn{conn, reader}
}

func (c distantConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c distantConn) Close() error {
	c.reader.Close()
	return c.Conn.Close()
}

const distantName = "hop2-1"

// startDistantNetwork starts hop 2 and one other node. The links of distantName have latency, which starts at 80 ms.
func startDistantNetwork(t *testing.T, sites ...string) (cluster *nodetest.Cluster, getEnvironment func(string) *role.Environment, latency *atomic.Int64) {
	var environments sync.Map
	latency = new(atomic.Int64)
	getEnvironment = func(nodeName string) *role.Environment {
		env, _ := environments.Load(nodeName)
		return env.(*role.Environment)
	}
	latency.Store(int64(80 * time.Millisecond))
	cluster = nodetest.Start(t, nodetest.Options{
		Sites: sites,
		BuildRoles: func(env *role.Environment) ([]role.Role, error) {
			environments.Store(env.Pool.NodeName, env)
			return nil, nil
		},
		NewDialer: func(nodeName string) transport.Dialer {
			return func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				distantAddress := getEnvironment(nodeName).Store.Topology(directory.Hops[1]).FindNode(distantName).Address
				if err == nil && (nodeName == distantName || address == distantAddress) {
					conn = newDistantConn(conn, func() time.Duration { return time.Duration(latency.Load()) })
				}
				return conn, err
			}
		},
	})
	usedNames := []string{distantName, "hop2-2", "hop2-3", "hop3-1"}
	for _, name := range cluster.ListNodes(directory.Operators...) {
		if !slices.Contains(usedNames, name) {
			cluster.StopNode(name) // Under the race detector, its CPU use would give the peers a lag.
		}
	}
	for _, name := range usedNames {
		nodetest.WaitUntil(t, name+" has started", func() bool { _, isStarted := environments.Load(name); return isStarted })
	}
	return cluster, getEnvironment, latency
}

func TestLinkThatIsSlowFromTheStartMakesAnOutlier(t *testing.T) {
	for site, expected := range map[string]health.Level{"": health.LevelAvoided, "a": health.LevelEjected} {
		t.Run("site="+site, func(t *testing.T) {
			_, getEnvironment, _ := startDistantNetwork(t, site)
			nodetest.WaitUntil(t, "the node is an outlier", func() bool { return getEnvironment(distantName).Outlier.GetLevel() == expected })
			for _, name := range []string{"hop2-2", "hop2-3"} {
				if level := getEnvironment(name).Outlier.GetLevel(); level != health.LevelNormal {
					t.Errorf("the level of %s is %d, expected LevelNormal", name, level)
				}
			}
		})
	}
}

func TestDistantNodeIsAnOutlierOnlyOnceItsLinkDegrades(t *testing.T) {
	cluster, getEnvironment, latency := startDistantNetwork(t, "far", "near", "near")
	detector := getEnvironment(distantName).Outlier
	if testutil.PollUntil(5*time.Second, 20*time.Millisecond, func() bool { return detector.GetLevel() != health.LevelNormal }) {
		t.Fatal("a constant round trip of 80 ms made the node an outlier")
	}
	latency.Store(int64(400 * time.Millisecond))
	nodetest.WaitUntil(t, "the node is ejected", func() bool { return detector.GetLevel() == health.LevelEjected })
	for _, name := range []string{"hop2-2", "hop2-3"} {
		if level := getEnvironment(name).Outlier.GetLevel(); level != health.LevelNormal {
			t.Errorf("the level of %s is %d, expected LevelNormal", name, level)
		}
	}

	connection, err := getEnvironment("hop3-1").Pool.Dial("hop2-2")
	testutil.RequireNoError(t, err)
	if _, err := hushrpc.NewOutlierClient(connection).GetProgress(t.Context(), new(hushpb.GetProgressRequest)); status.Code(err) != codes.PermissionDenied {
		t.Errorf("GetProgress from another operator returned %v, expected PermissionDenied", err)
	}

	cluster.StopNode("hop2-2")
	nodetest.WaitUntil(t, "the peer's failure restores the node", func() bool { return detector.GetLevel() == health.LevelNormal })
}
