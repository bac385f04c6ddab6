package wan

import (
	"encoding/json"
	"net"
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

type siteChange struct {
	Site   string
	IsDown bool
}

// IsActive reports whether this process runs behind the emulated links.
func IsActive() bool { return os.Getenv(stageVariable) == commandStage }

// SetSiteDown sets whether every packet between the named site and the other sites or the members is dropped.
func SetSiteDown(site string, isDown bool) error {
	connection, err := net.Dial("unixgram", controlAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	return json.NewEncoder(connection).Encode(siteChange{site, isDown})
}

// serveControl returns when connection is closed.
func (l *links) serveControl(connection net.Conn) {
	var change siteChange
	for decoder := json.NewDecoder(connection); decoder.Decode(&change) == nil; {
		l.setSiteDown(change.Site, change.IsDown)
	}
}
