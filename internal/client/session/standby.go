package session

import (
	"errors"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

var (
	errFailback       = errors.New("the member is returning to its home replica")
	errStandbyRetired = errors.New("the standby connection is no longer needed")
)

// standbyKeeper holds the standby: an idle, authenticated connection to a second replica. When a replica fails, all
// of its members fail over at once, and their handshakes would otherwise cost more than several rounds.
type standbyKeeper struct {
	mutex    *sync.Mutex
	member   *member
	schedule *schedule
	uplink   *uplink

	// connection is nil while the uplink's is. timer calls refreshStandby for it.
	connection *connection
	timer      *time.Timer
	// modeChangedAt is when Session.Run started, or Session.SetBackground last had an effect.
	modeChangedAt instant
}

// refreshStandby keeps connection alive for as long as it is a useful standby. It retires one that keeps the member
// from trying its home replica. Otherwise a recovered replica would stay empty.
func (k *standbyKeeper) refreshStandby(connection *connection) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case k.connection != connection:
	case !k.needsStandby() || !k.member.isHomeConnection(k.uplink.connection):
		k.retireStandby()
	default:
		connection.sendFrames(connection.startPing())
		k.timer.Reset(standbyPingInterval)
	}
}

func (k *standbyKeeper) detachStandby(connection *connection) (wasPromoted bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.connection == connection {
		k.retireStandby()
	}
	return !connection.isStandby
}

// The methods below run under mutex.

// needsStandby depends only on the mode, which the entry sees anyway (I10).
func (k *standbyKeeper) needsStandby() bool {
	if k.schedule.isLowData {
		return false
	}
	return !k.schedule.isBackground || readMonotonic()-k.modeChangedAt < standbyRetention
}

func (k *standbyKeeper) attachStandby(connection *connection) {
	connection.expectAnswer(0, ioTimeout)
	k.connection, k.timer = connection, time.AfterFunc(k.member.shared.drawStandbyDelay(), func() { k.refreshStandby(connection) })
	// A primary in another shard is awaiting its last replies, which a failback would lose.
	if primary := k.uplink.connection; primary == nil || primary.address == connection.address || primary.shardNumber != connection.shardNumber {
		k.retireStandby()
	} else if k.member.isHomeConnection(connection) {
		primary.close(errFailback)
	}
}

func (k *standbyKeeper) retireStandby() {
	k.timer.Stop()
	k.connection.close(errStandbyRetired)
	k.connection = nil
}

// promoteStandby reports whether a standby has replaced the session's connection.
func (k *standbyKeeper) promoteStandby() bool {
	standby := k.connection
	if standby == nil {
		return false
	}
	if standby.shardNumber != k.member.store.Topology(directory.Entry).AssignShard(k.member.publicKey[:]).GetNumber() {
		k.retireStandby()
		return false
	}
	k.timer.Stop()
	k.connection, standby.isStandby = nil, false
	k.uplink.attachPrimary(standby)
	k.uplink.applySlotAllowance()
	return true
}
