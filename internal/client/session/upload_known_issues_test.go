package session

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// submitChunks returns a transfer past its slow start that has sent one submission. Its clock has measured roundTrip.
func submitChunks(t *testing.T, roundTrip time.Duration) *uploadTransfer {
	entry := startFakeEntry(t)
	config := entry.configureMember(NewShared(), 0)
	config.Handler = newRecordingHandler(fillNothing)
	uploader := &testutil.RequireValue(New(config)).uploader
	connection, err := uploader.connector.dialShard(t.Context(), uploader.member.newDialer(), func(string) bool { return false })
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.close(nil) })
	upload := &Upload{Operations: make([]onion.Operation, 12)}
	upload.Progress.IsAcknowledged = make([]bool, len(upload.Operations))
	transfer, now := &uploadTransfer{uploader: uploader, upload: upload, connection: connection, hasProgress: true}, readMonotonic()
	transfer.clock.addSample(time.Now().Add(-roundTrip/2).UnixNano(), now-roundTrip, now)
	testutil.RequireValue(transfer.submitIfDue())
	return transfer
}

func TestChunksOfALongRoundTripArriveWhileTheirRoundIsAdmitted(t *testing.T) {
	const roundTrip = 5 * time.Second
	transfer := submitChunks(t, roundTrip)
	network, sent := transfer.member.network, transfer.pending[0]
	// The entry admits a submission for a second and a round before that round opens.
	var err error
	if lead := network.OpenTime(sent.round).Sub(transfer.clock.estimateTime(sent.sentAt + roundTrip/2)); lead > time.Second+network.RoundInterval {
		err = fmt.Errorf("the chunks arrive %v before their round opens, expected at most %v", lead, time.Second+network.RoundInterval)
	}
	testutil.ExpectFailure(t, "an upload never finishes at a round trip of 2 s or more", err)
}

func TestUploadShrinksToWhatASlowUplinkCarries(t *testing.T) {
	const slotDuration = 2 * time.Second // That is 64 kbit/s.
	transfer := submitChunks(t, time.Millisecond)
	timeout, slotCount := transfer.member.network.RoundTimeout, len(transfer.pending[0].indexes)
	// The timeout passes before the Pong, which waits behind the chunks.
	elapsed := timeout + time.Second
	transfer.clock.minOffset, transfer.clock.maxOffset = transfer.clock.minOffset+elapsed, transfer.clock.maxOffset+elapsed
	transfer.inTransit.sentAt -= elapsed
	if _, err := transfer.submitIfDue(); err == nil {
		t.Fatal("submitIfDue returned nil, expected the end of the connection")
	}
	var err error
	if nextCount := transfer.pacer.countSlots(slotCount); time.Duration(nextCount)*slotDuration > timeout {
		err = fmt.Errorf("the next submission has %d slots again, expected as many as arrive within %v", nextCount, timeout)
	}
	testutil.ExpectFailure(t, "an upload never finishes on an uplink of 64 kbit/s", err)
}
