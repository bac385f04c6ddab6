package load

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
)

// drainConnectInterval spaces the connections of the phones that the drain opens.
const drainConnectInterval = 2 * time.Millisecond

// sourceAddressKey is the context key of a phone's *atomic.Pointer[netip.Addr].
type sourceAddressKey struct{}

// dialFromSource implements session.Shared.Dial, with the source address that ctx names, if any.
func dialFromSource(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if source, isPhone := ctx.Value(sourceAddressKey{}).(*atomic.Pointer[netip.Addr]); isPhone {
		dialer.LocalAddr = &net.TCPAddr{IP: source.Load().AsSlice()}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// preparePhones precedes every connection of the members.
func (g *Generator) preparePhones() error {
	phones := g.Plan.Workload.Phones
	if phones.Count > 0 && wan.IsActive() {
		if g.Shared.Dial = dialFromSource; phones.UsesWebSocket {
			g.Shared.Dial = (&webSocketRelays{lifetime: g.lifetime}).dialMember
		}
	} else if phones.Count > 0 && (phones.FreezeShare+phones.AddressChangeShare > 0 || phones.UsesWebSocket) {
		return errors.New("phones.freeze_share, address_change_share and websocket require network.sites, and the run's own cluster")
	}
	return nil
}

// selectShared gives a phone that changes its address a session.Shared of its own. In a common one, the other members'
// traffic would show that the replica is alive, and so delay the detection of the dead connection.
func (g *Generator) selectShared(member int) *session.Shared {
	if !slices.ContainsFunc(g.Plan.Opens[member], func(open workload.Open) bool { return open.AddressChangeAt > 0 }) {
		return g.Shared
	}
	shared := session.NewShared()
	shared.Dial = g.Shared.Dial
	return shared
}

// generateOpens returns by the end of the phases. A phone that is then open stays open during the drain.
func (g *Generator) generateOpens(ctx context.Context, start time.Time) error {
	var phones sync.WaitGroup
	downloadAddress := g.DownloadAddress
	if len(g.Plan.Opens) > 0 && wan.IsActive() {
		var err error
		if downloadAddress, err = startDownloadServer(g.lifetime); err != nil {
			return err
		}
	}
	for member, opens := range g.Plan.Opens {
		phones.Go(func() {
			for _, open := range opens {
				if g.members[member].runOpen(ctx, start, open, downloadAddress) != nil {
					return
				}
			}
		})
	}
	phones.Wait()
	return ctx.Err()
}

// runOpen omits the digests' download if downloadAddress is empty.
func (m *member) runOpen(ctx context.Context, start time.Time, open workload.Open, downloadAddress string) error {
	openedAt, remainingTime := start.Add(open.At), m.generator.Plan.Workload.SumDurations()-open.At
	var download errgroup.Group
	if downloadAddress != "" {
		download.Go(func() error {
			return downloadBytes(ctx, downloadAddress, m.generator.computeDigestSize(open.Absence), openedAt)
		})
	}
	if err := notify.Sleep(ctx, time.Until(openedAt)); err != nil {
		return err
	}
	m.recordEventAt(openedAt, history.Event{Type: history.TypeOpen, Kind: string(open.AbsenceKind), Latency: open.Duration})
	m.recordError("download the digests", download.Wait())
	harness.SetAbsence(m.client, open.Absence)
	var source atomic.Pointer[netip.Addr]
	source.Store(new(wan.GetPhoneAddress(open.AddressNumber)))
	closeApp := m.openApp(&source)
	if 0 < open.AddressChangeAt && open.AddressChangeAt < remainingTime {
		if err := notify.Sleep(ctx, time.Until(openedAt.Add(open.AddressChangeAt))); err != nil {
			return err
		}
		m.recordError("change the address", wan.DropAddress(*source.Swap(new(wan.GetPhoneAddress(open.AddressNumber + 1)))))
	}
	if open.Duration >= remainingTime {
		return nil
	}
	if err := notify.Sleep(ctx, time.Until(openedAt.Add(open.Duration))); err != nil {
		return err
	}
	if open.EndsFrozen {
		m.recordError("freeze", wan.DropAddress(*source.Load()))
	}
	closeApp()
	return nil
}

// openApp runs the client, from source unless that is nil. closeApp returns once the client has stopped.
func (m *member) openApp(source *atomic.Pointer[netip.Addr]) (closeApp func()) {
	stopped := make(chan struct{})
	m.isAppOpen = true
	disconnect := m.startConnection(func(ctx context.Context) error {
		defer close(stopped)
		if source != nil {
			ctx = context.WithValue(ctx, sourceAddressKey{}, source)
		}
		return m.runClient(ctx, m.client)
	})
	return func() {
		disconnect()
		<-stopped
		m.isAppOpen = false
	}
}

// openWaitingPhones opens each closed phone that awaits an answer, or has a history to list. These opens are not timed.
func (g *Generator) openWaitingPhones() {
	for _, m := range g.members {
		if m.presence == workload.PresencePhone && !m.isAppOpen && (m.isAwaitingAnswers() || g.Plan.Workload.KeepHistories) {
			m.openApp(nil)
			time.Sleep(drainConnectInterval)
		}
	}
}

// isLastOpenTimed reports whether the member has an open that has not reached its planned end when the drain boosts.
// An open without an end has by then missed every target but that of a long absence.
func (g *Generator) isLastOpenTimed(member int) bool {
	return slices.ContainsFunc(g.Plan.Opens[member], func(open workload.Open) bool {
		return open.At+open.Duration > g.Plan.Workload.SumDurations()+unboostedDrainTime &&
			(open.Duration != workload.Forever || open.AbsenceKind == workload.AbsenceLong)
	})
}

// recordPhoneTraffic records the bytes of each open that ended during the phases. It follows the drain, so that it includes
// what the entry has since sent to a frozen phone.
func (g *Generator) recordPhoneTraffic() {
	if len(g.Plan.Opens) == 0 || !wan.IsActive() {
		return
	}
	byteCounts, err := wan.CountMemberBytes()
	if err != nil {
		g.History.RecordEvent(history.Event{Type: history.TypeError, Detail: "count the phones' bytes: " + err.Error()})
		return
	}
	g.History.RecordEvent(history.Event{Type: history.TypeUploadTraffic, Size: byteCounts[g.getUploadAddress()]})
	for member, opens := range g.Plan.Opens {
		for _, open := range opens {
			if open.At+open.Duration < g.Plan.Workload.SumDurations() {
				size := byteCounts[wan.GetPhoneAddress(open.AddressNumber)] + byteCounts[wan.GetPhoneAddress(open.AddressNumber+1)]
				g.members[member].recordEvent(history.Event{Type: history.TypeOpenTraffic, Size: size, Latency: open.Duration})
				g.recordAbsenceTraffic(open.Absence)
			}
		}
	}
}

// recordAbsenceTraffic records the computed IP bytes of a production network's digests, for an absence that ends at a random time of day.
func (g *Generator) recordAbsenceTraffic(absence time.Duration) {
	const headerFactor = 1.07 // TLS, TCP and IP, with acknowledgements.
	size := g.computeDigestSize(absence)
	g.History.RecordEvent(history.Event{Type: history.TypeAbsenceTraffic, Size: uint64(headerFactor * float64(size)), Latency: absence})
}
