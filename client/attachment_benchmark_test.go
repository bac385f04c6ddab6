package client_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// padJPEG returns a valid JPEG of size bytes.
func padJPEG(size int) []byte {
	var encoded bytes.Buffer
	testutil.PanicOnError(jpeg.Encode(&encoded, image.NewGray(image.Rect(0, 0, 8, 8)), nil))
	return slices.Insert(encoded.Bytes(), encoded.Len()-2, make([]byte, size-encoded.Len())...)
}

// joinDistantClient returns a running member with a profile on disk, whose link has a round trip of 90 ms.
func joinDistantClient(b *testing.B, inviteCode string, usage client.DataUsage) *client.Client {
	const roundTrip = 90 * time.Millisecond
	shared, options := session.NewShared(), client.Options{Directory: b.TempDir(), Passphrase: "passphrase"}
	dial := shared.Dial
	shared.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(roundTrip) // TCP's handshake.
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return testutil.DelayConnection(connection, roundTrip/2), nil
	}
	harness.SetShared(&options, shared)
	member := testutil.RequireValue(client.Join(b.Context(), options, inviteCode, "Member"))
	testutil.PanicOnError(member.SetDataUsage(usage))
	return member
}

// waitForAttachment returns the time of the first of events whose attachment satisfies condition.
func waitForAttachment(events <-chan client.Event, condition func(*client.Attachment) bool) time.Time {
	for event := range events {
		if event.Message != nil && condition(event.Message.Attachment) {
			break
		}
	}
	return time.Now()
}

// BenchmarkNetworkPhoto posts photos to four members of each data setting, after their catch-ups. "upload" and "message" count
// from SendFile, and "preview" and "photo" from the message's arrival. Use -benchtime=3x.
func BenchmarkNetworkPhoto(b *testing.B) {
	_, _, inviteCode := startNetwork(b, nodetest.Options{Parameters: directory.NewDefaultParameters()})
	usages := slices.Repeat([]client.DataUsage{client.DataNormal, client.DataLow}, 4)
	sender := joinDistantClient(b, inviteCode, client.DataNormal)
	var recipients []*client.Client
	for _, usage := range usages {
		recipients = append(recipients, joinDistantClient(b, inviteCode, usage))
	}
	groupID := testutil.RequireValue(harness.IntroduceGroup("Group", sender, recipients))
	runClients(b, append(recipients, sender)...)
	time.Sleep(burstDuration)
	for _, size := range []int{client.TargetPhotoSize, 150_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			file := client.PreparedFile{
				Data: padJPEG(size), Preview: padJPEG(client.TargetPreviewSize), Placeholder: make([]byte, client.PlaceholderSize),
			}
			var mutex sync.Mutex
			durations := map[string][]time.Duration{}
			recordDuration := func(name string, start, end time.Time) {
				mutex.Lock()
				defer mutex.Unlock()
				durations[name] = append(durations[name], end.Sub(start))
			}
			isComplete := func(attachment *client.Attachment) bool { return attachment.State == client.AttachmentComplete }
			for b.Loop() {
				time.Sleep(rand.N(2 * time.Second))
				var transfers sync.WaitGroup
				start := time.Now()
				for index, recipient := range recipients {
					events, unsubscribe := recipient.Subscribe(1024)
					transfers.Go(func() {
						defer unsubscribe()
						usage, arrival := string(usages[index]), waitForAttachment(events, func(*client.Attachment) bool { return true })
						recordDuration(usage+"-message", start, arrival)
						recordDuration(usage+"-preview", arrival, waitForAttachment(events, func(a *client.Attachment) bool { return a.HasPreview }))
						recordDuration(usage+"-photo", arrival, waitForAttachment(events, isComplete))
					})
				}
				events, unsubscribe := sender.Subscribe(1024)
				sent := testutil.RequireValue(sender.SendFile(groupID, file, "The notice", ""))
				recordDuration("upload", start, waitForAttachment(events, isComplete))
				unsubscribe()
				transfers.Wait()
				for _, recipient := range recipients {
					if data, err := recipient.ReadFile(sent.ID); !bytes.Equal(data, file.Data) {
						b.Fatalf("a recipient has %d other bytes, and the error %v", len(data), err)
					}
				}
			}
			for name, list := range durations {
				slices.Sort(list)
				b.ReportMetric(list[len(list)/2].Seconds(), name+"-p50-s")
				b.ReportMetric(slices.Max(list).Seconds(), name+"-max-s")
			}
		})
	}
}
