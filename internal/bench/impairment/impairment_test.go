package impairment

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestBlockedDirections(t *testing.T) {
	for _, test := range []struct {
		impairment Impairment
		// expected is for a's requests, their responses, b's requests, and their responses.
		expected [4]bool
	}{
		{Impairment{}, [4]bool{}},
		{Impairment{BlocksSent: true}, [4]bool{true, false, false, true}},
		{Impairment{BlocksReceived: true}, [4]bool{false, true, true, false}},
		{Impairment{BlocksDialed: true}, [4]bool{true, true, false, false}},
		{Impairment{BlocksAccepted: true, Peers: []string{"b"}}, [4]bool{false, false, true, true}},
		{Impairment{BlocksSent: true, BlocksReceived: true, Peers: []string{"c"}}, [4]bool{}},
	} {
		isBlocked := table{"a": test.impairment}.isBlocked
		if actual := [4]bool{isBlocked("a", "b", true), isBlocked("b", "a", false), isBlocked("b", "a", true), isBlocked("a", "b", false)}; actual != test.expected {
			t.Errorf("%+v blocks %v, expected %v", test.impairment, actual, test.expected)
		}
	}
}

func TestConnectionStallsUntilThePartitionEnds(t *testing.T) {
	file := NewFile(t.TempDir())
	near, far := net.Pipe()
	defer near.Close()
	go func() { _, _ = far.Write([]byte{1}) }()
	dialed := &connection{Conn: near, peerName: "b", follower: &follower{path: filepath.Join(file.runDirectory, fileName), nodeName: "a"}}
	setImpairment := func(impairment Impairment) {
		if err := file.SetImpairment("b", impairment); err != nil {
			t.Error(err)
		}
		dialed.follower.reloadTable()
	}
	setImpairment(Impairment{BlocksAccepted: true})
	_ = dialed.SetWriteDeadline(time.Now().Add(pollInterval))
	if _, err := dialed.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a stalled write returned %v, expected a timeout", err)
	}
	start := time.Now()
	time.AfterFunc(4*pollInterval, func() { setImpairment(Impairment{}) })
	if size, err := dialed.Read(make([]byte, 1)); size != 1 || time.Since(start) < 4*pollInterval {
		t.Errorf("Read returned %d, %v after %v, expected 1 byte after the partition", size, err, time.Since(start))
	}
}
