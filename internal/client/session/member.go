package session

import (
	"crypto/ed25519"
	"sync/atomic"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// member is whom a session and its Live connect as, and to which network. It needs no lock: the counters are
// atomic, and the other fields never change.
type member struct {
	shared      *Shared
	store       *directory.Store
	network     *directory.Network
	privateKey  ed25519.PrivateKey
	publicKey   [32]byte
	certificate *hushpb.Signed
	bucketValue uint32
	// timesDecisions is Config.TimesDecisions.
	timesDecisions bool
	// homeIndex, modulo the number of the shard's replicas, selects the one that the member prefers.
	homeIndex int
	traffic   trafficCounter
	// frontCount is the number of open live connections.
	frontCount atomic.Int32
}

func (m *member) newDialer() *dialer {
	return &dialer{shared: m.shared, entryKey: m.network.IdentityKey(directory.Entry), traffic: &m.traffic}
}

// findHomeAddress returns the address of the shard's replica that the member prefers, or "" if the shard does not exist.
func (m *member) findHomeAddress(shardNumber uint32) string {
	topology := m.store.Topology(directory.Entry)
	replicas := topology.FindShard(shardNumber).GetReplicas()
	if len(replicas) == 0 {
		return ""
	}
	return topology.FindNode(replicas[m.homeIndex%len(replicas)]).PublicAddress
}

func (m *member) isHomeConnection(connection *connection) bool {
	return connection.address == m.findHomeAddress(connection.shardNumber)
}
