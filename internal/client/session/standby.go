package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A standby is an idle, authenticated connection to a second replica. When a replica fails, all of its members
// fail over at once, and their handshakes would otherwise cost more than several rounds.
//
// A session has two goroutines. One is responsible for Session.connection and the other for
// Session.standby, and they exchange those roles whenever the standby is promoted.

// backgroundFailbackDivisor makes a background member try its home replica about every 5 minutes.
const backgroundFailbackDivisor = 10

var (
	errFailback       = errors.New("the member is returning to its home replica")
	errStandbyRetired = errors.New("the standby connection is no longer needed")
)

// maintainStandby returns once ctx ends, or a standby has been promoted and has then failed.
func (s *Session) maintainStandby(ctx context.Context, dialer *dialer, delay time.Duration) error {
	for dialer.lastAddress = ""; notify.Sleep(ctx, delay) == nil; delay = s.drawStandbyDelay() {
		s.mutex.Lock()
		primary, isNeeded := s.connection, s.needsStandby()
		s.mutex.Unlock()
		// A member that needs no standby opens one only to return to its home replica, and rarely, to save data.
		if primary == nil || !isNeeded && (s.isHomeConnection(primary) || rand.N(backgroundFailbackDivisor) != 0) {
			continue
		}
		connection, err := s.dialShard(ctx, dialer, func(address string) bool {
			return address == primary.address || !isNeeded && address != dialer.homeAddress
		})
		if err != nil {
			continue
		}
		connection.isStandby = true
		err = s.serveConnection(ctx, connection)
		if wasPromoted := s.detachStandby(connection); wasPromoted {
			return err
		}
	}
	return ctx.Err()
}

// drawStandbyDelay spreads the handshakes that follow a replica's failure or its return.
func (s *Session) drawStandbyDelay() time.Duration {
	maxDelay := s.config.Shared.maxStandbyDelay
	return maxDelay - rand.N(maxDelay*9/10)
}

// refreshStandby keeps connection alive for as long as it is a useful standby. It retires one that keeps the member
// from trying its home replica. Otherwise a recovered replica would stay empty.
func (s *Session) refreshStandby(connection *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.standby != connection:
	case !s.needsStandby() || !s.isHomeConnection(s.connection):
		s.retireStandby()
	default:
		connection.sendFrames(connection.startPing())
		s.standbyTimer.Reset(standbyPingInterval)
	}
}

func (s *Session) detachStandby(connection *connection) (wasPromoted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.standby == connection {
		s.retireStandby()
	}
	return !connection.isStandby
}

// The methods below run under mutex.

// needsStandby depends only on the mode, which the entry sees anyway (I10).
func (s *Session) needsStandby() bool {
	return !s.schedule.isBackground || readMonotonic()-s.modeChangedAt < standbyRetention
}

func (s *Session) isHomeConnection(connection *connection) bool {
	return connection.address == s.findHomeAddress(connection.shardNumber)
}

func (s *Session) attachStandby(connection *connection) {
	connection.expectAnswer(0, ioTimeout)
	s.standby, s.standbyTimer = connection, time.AfterFunc(s.drawStandbyDelay(), func() { s.refreshStandby(connection) })
	// A primary in another shard is awaiting its last replies, which a failback would lose.
	if primary := s.connection; primary == nil || primary.address == connection.address || primary.shardNumber != connection.shardNumber {
		s.retireStandby()
	} else if s.isHomeConnection(connection) {
		primary.close(errFailback)
	}
}

func (s *Session) retireStandby() {
	s.standbyTimer.Stop()
	s.standby.close(errStandbyRetired)
	s.standby = nil
}

// promoteStandby reports whether a standby has replaced the session's connection.
func (s *Session) promoteStandby() bool {
	standby := s.standby
	if standby == nil {
		return false
	}
	if standby.shardNumber != s.store.Topology(directory.Entry).AssignShard(s.memberKey[:]).GetNumber() {
		s.retireStandby()
		return false
	}
	s.standbyTimer.Stop()
	s.standby, standby.isStandby = nil, false
	s.attachPrimary(standby)
	s.applySlotAllowance()
	return true
}
