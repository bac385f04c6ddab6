package wan

import (
	"encoding/json"
	"net"
	"net/netip"
	"os"
)

const (
	// controlAddress is an abstract socket, and so is private to the network namespace.
	controlAddress = "@hush-bench-wan"
	// stageVariable names the environment variable that tells a re-executed process its job.
	stageVariable = "HUSH_BENCH_WAN_STAGE"
	emulatorStage = "emulator"
	commandStage  = "command"
)

// controlRequest is the only request of a control connection. The response follows its effect.
type controlRequest struct {
	Site           string
	IsDown         bool
	DroppedAddress netip.Addr
	CountsBytes    bool
}

// IsActive reports whether this process runs behind the emulated links.
func IsActive() bool { return os.Getenv(stageVariable) == commandStage }

// SetSiteDown sets whether every packet between the named site and the other sites or the members is dropped.
func SetSiteDown(site string, isDown bool) error {
	_, err := sendRequest(controlRequest{Site: site, IsDown: isDown})
	return err
}

// DropAddress drops every later packet from or to address.
func DropAddress(address netip.Addr) error {
	_, err := sendRequest(controlRequest{DroppedAddress: address})
	return err
}

// CountMemberBytes returns the total size of the IP packets from and to each address of a member, dropped ones included.
func CountMemberBytes() (map[netip.Addr]uint64, error) {
	return sendRequest(controlRequest{CountsBytes: true})
}

func sendRequest(request controlRequest) (byteCounts map[netip.Addr]uint64, err error) {
	connection, err := net.Dial("unix", controlAddress)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return nil, err
	}
	err = json.NewDecoder(connection).Decode(&byteCounts)
	return byteCounts, err
}

// serveControl returns when listener is closed.
func (l *links) serveControl(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		var request controlRequest
		if json.NewDecoder(connection).Decode(&request) == nil {
			_ = json.NewEncoder(connection).Encode(l.applyRequest(request)) // The requester reports a missing response.
		}
		connection.Close()
	}
}

func (l *links) applyRequest(request controlRequest) map[netip.Addr]uint64 {
	switch {
	case request.CountsBytes:
		return l.copyMemberBytes()
	case request.DroppedAddress.IsValid():
		l.dropAddress(request.DroppedAddress)
	default:
		l.setSiteDown(request.Site, request.IsDown)
	}
	return nil
}
