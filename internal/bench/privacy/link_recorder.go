package privacy

import (
	"context"
	"net"
	"sync"
	"time"
)

// linkMeasurementNames names the elements of a linkSample. A mean time is weighted by bytes, and counts from the open.
var linkMeasurementNames = [...]string{"bytes sent", "mean time of sending", "bytes received", "mean time of receiving", "write count"}

const (
	sentMeasurements, receivedMeasurements = 0, 2
	writeCountMeasurement                  = 4
)

// linkSample is what the entry, or an observer of the member's link, sees of one open.
type linkSample [len(linkMeasurementNames)]float64

// linkRecorder measures all connections of one member.
type linkRecorder struct {
	mutex    sync.Mutex
	openedAt time.Time
	sums     linkSample
}

func (r *linkRecorder) beginOpen() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.openedAt, r.sums = time.Now(), linkSample{}
}

func (r *linkRecorder) getSample() linkSample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample := r.sums
	for _, first := range []int{sentMeasurements, receivedMeasurements} {
		sample[first+1] /= max(sample[first], 1)
	}
	return sample
}

func (r *linkRecorder) recordBytes(firstMeasurement, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sums[firstMeasurement] += float64(byteCount)
	r.sums[firstMeasurement+1] += float64(byteCount) * time.Since(r.openedAt).Seconds()
	if firstMeasurement == sentMeasurements {
		r.sums[writeCountMeasurement]++
	}
}

// dial implements session.Shared.Dial.
func (r *linkRecorder) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return recordedConnection{connection, r}, nil
}

type recordedConnection struct {
	net.Conn
	recorder *linkRecorder
}

func (c recordedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.recorder.recordBytes(receivedMeasurements, byteCount)
	return byteCount, err
}

func (c recordedConnection) Write(data []byte) (int, error) {
	c.recorder.recordBytes(sentMeasurements, len(data))
	return c.Conn.Write(data)
}
