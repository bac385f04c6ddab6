package replica

import (
	"path/filepath"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
	"hushmarket.example/hush/internal/replica/wal"
)

// ExchangeDeparture passes the named group a departure that the removed member nodeName built after it had received nonce.
// departure may be nil. It returns the nonce for the next one, or 0 if the group's replica does not wait for that member.
func (h *Host) ExchangeDeparture(groupName, nodeName string, nonce uint64, departure *hushpb.ReplicaDeparture) (nextNonce uint64) {
	if group := h.findGroup(groupName); group != nil {
		group.updateNode(func() {
			group.node.ReceiveDeparture(nodeName, nonce, departure)
			nextNonce = group.node.GetDepartureNonce(nodeName)
		})
	}
	return nextNonce
}

// BuildDeparture returns the departure of the named group's running replica.
func (h *Host) BuildDeparture(groupName string) (departure *hushpb.ReplicaDeparture, err error) {
	if group := h.findGroup(groupName); group != nil {
		group.updateNode(func() { departure = group.node.BuildDeparture() })
	}
	if departure == nil {
		return nil, ErrStopped
	}
	return departure, nil
}

// ReadDeparture returns the departure of the replica in directory, which must not be started.
func ReadDeparture(directory string) (*hushpb.ReplicaDeparture, error) {
	if err := checkCorruptMarker(directory); err != nil {
		return nil, err
	}
	log, stored, err := wal.Open(filepath.Join(directory, logDirectoryName))
	if err != nil {
		return nil, err
	}
	return consensus.BuildStoredDeparture(stored), log.Close()
}
