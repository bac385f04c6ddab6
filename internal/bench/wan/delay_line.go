package wan

import (
	"bytes"
	"container/heap"
	"io"
	"net/netip"
	"time"
)

const (
	ipv4HeaderSize = 20
	maxPacketSize  = 1 << 16
	// maxQueuedCount bounds the packets of one delay line.
	maxQueuedCount = 1 << 17
)

type packet struct {
	content []byte
	arrival time.Time
}

// packetHeap implements heap.Interface, with the earliest arrival first.
type packetHeap []packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].arrival.Before(h[j].arrival) }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(element any)  { *h = append(*h, element.(packet)) }
func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// runDelayLine writes each IPv4 packet that it reads from device back at its arrival time, until a read fails.
func (l *links) runDelayLine(device io.ReadWriter) {
	scheduled := make(chan packet, maxQueuedCount)
	defer close(scheduled)
	go deliverPackets(scheduled, device)
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if size < ipv4HeaderSize || buffer[0]>>4 != 4 {
			continue
		}
		sender, receiver := netip.AddrFrom4([4]byte(buffer[12:])), netip.AddrFrom4([4]byte(buffer[16:]))
		if arrival, isDelivered := l.scheduleArrival(time.Now(), sender, receiver, size); isDelivered {
			scheduled <- packet{bytes.Clone(buffer[:size]), arrival}
		}
	}
}

func deliverPackets(scheduled <-chan packet, device io.Writer) {
	var queue packetHeap
	timer := time.NewTimer(0)
	for {
		select {
		case next, isOpen := <-scheduled:
			if !isOpen {
				return
			}
			if len(queue) < maxQueuedCount {
				heap.Push(&queue, next)
			}
		case <-timer.C:
		}
		for now := time.Now(); len(queue) > 0 && !queue[0].arrival.After(now); {
			_, _ = device.Write(heap.Pop(&queue).(packet).content) // A failed write is a lost packet.
		}
		if len(queue) > 0 && len(scheduled) == 0 {
			timer.Reset(time.Until(queue[0].arrival))
		}
	}
}
