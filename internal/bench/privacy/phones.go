package privacy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/ranktest"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

// Phones on client.DataLow open and close at the same times, after the same absence. Only their class differs.
type phoneClass int

const (
	// An idle phone has a contact and a group, and no messages.
	idlePhone phoneClass = iota
	// A busy phone has a backlog in both at each open, and sends a text.
	busyPhone
	// A downloading phone gets a voice note before each open, and downloads it with the read slots that would be cover.
	downloadingPhone
	// A leaking phone is the control. It is busy and downloads, and boosts because of that.
	leakingPhone
	phoneClassCount
)

const (
	phoneOpenRounds, phoneAbsence = 16, time.Hour
	// backlogCount texts wait in each conversation of a phone that is not idle.
	backlogCount = 3
	// A download of voiceNoteSize bytes outlasts the catch-up and the open.
	voiceNoteSize, oggSignature = 120_000, "OggS\x00"
	// roundsPerPhoneOpen of Options.RoundCount give the phones one more open.
	roundsPerPhoneOpen = 200
)

type phone struct {
	*member
	class    phoneClass
	recorder linkRecorder
	// writer is the phone's contact, and the other member of its group.
	writer          *member
	conversationIDs [2]string
	// voiceNoteID is the message whose file the phone downloads in this open, if any.
	voiceNoteID string
}

// comparePhones tests whether the link of a phone with messages, or with a download, differs from that of an idle one. The later
// operators see only how many onions the entry admitted, and the exit only operations without their senders.
func comparePhones(ctx context.Context, cluster *localcluster.Cluster, members *population, random *rand.Rand, options Options) (
	busy, downloading []ControlledSeparation, err error,
) {
	phones := make([]phone, int(phoneClassCount)*len(members.plan.coordinatedPairs))
	defer func() {
		for index := range phones {
			if phones[index].member != nil {
				phones[index].Close()
			}
		}
	}()
	if err := members.joinPhones(ctx, cluster, random, phones); err != nil {
		return nil, nil, err
	}
	for index := range phones {
		phones[index].writer.setOnline(ctx, true)
	}
	var samples [][]linkSample
	for range 1 + options.RoundCount/roundsPerPhoneOpen {
		opened, err := recordPhoneOpen(ctx, phones, phoneOpenRounds*cluster.Network.RoundInterval)
		if err != nil {
			return nil, nil, err
		}
		samples = append(samples, opened)
	}
	for measurement, name := range linkMeasurementNames {
		compareWithIdle := func(class phoneClass) Separation {
			strata := make([]ranktest.Stratum, len(samples))
			for openIndex, opened := range samples {
				for index, sample := range opened {
					if actual := phones[index].class; actual == class || actual == idlePhone {
						strata[openIndex] = append(strata[openIndex], ranktest.Sample{Value: sample[measurement], IsPositive: actual == class, Cluster: index})
					}
				}
			}
			return compareClasses(name, strata...)
		}
		control := compareWithIdle(leakingPhone)
		busy = append(busy, ControlledSeparation{compareWithIdle(busyPhone), control})
		downloading = append(downloading, ControlledSeparation{compareWithIdle(downloadingPhone), control})
	}
	return busy, downloading, nil
}

// joinPhones gives each phone a session.Shared of its own, and each writer one phone of each class.
func (p *population) joinPhones(ctx context.Context, cluster *localcluster.Cluster, random *rand.Rand, phones []phone) error {
	inviteCode, err := cluster.CreateInvite(ctx, uint64(len(phones)))
	if err != nil {
		return err
	}
	numbers := random.Perm(len(phones))
	return runSteps(ctx, len(phones), func(stepContext context.Context, index int) (err error) {
		joined, shared := &phones[index], session.NewShared()
		joined.class, shared.Dial = phoneClass(numbers[index])%phoneClassCount, joined.recorder.dial
		joined.writer = p.members[p.plan.coordinatedPairs[numbers[index]/int(phoneClassCount)][0]]
		if joined.member, err = p.joinMember(stepContext, inviteCode, shared); err != nil {
			return fmt.Errorf("join a phone: %w", err)
		}
		if joined.conversationIDs[0], err = harness.Introduce(joined.writer.Client, joined.Client); err != nil {
			return err
		}
		if joined.conversationIDs[1], err = harness.IntroduceGroup("Group", joined.writer.Client, []*client.Client{joined.Client}); err != nil {
			return err
		}
		return joined.SetDataUsage(client.DataLow)
	})
}

// recordPhoneOpen writes the backlogs, and then opens every phone for duration, or until every download has begun.
func recordPhoneOpen(ctx context.Context, phones []phone, duration time.Duration) ([]linkSample, error) {
	if err := runSteps(ctx, len(phones), func(ctx context.Context, index int) error { return phones[index].writeBacklog(ctx) }); err != nil {
		return nil, fmt.Errorf("write a backlog: %w", err)
	}
	for index := range phones {
		opened := &phones[index]
		harness.SetAbsence(opened.Client, phoneAbsence)
		opened.hasUnanswered.Store(false)
		if opened.class == leakingPhone {
			opened.Boost(duration / 2)
		}
		opened.recorder.beginOpen()
		opened.setOnline(ctx, true)
	}
	err := notify.Sleep(ctx, duration)
	if err == nil {
		err = runSteps(ctx, len(phones), func(ctx context.Context, index int) error { return waitUntil(ctx, phones[index].hasStartedDownload) })
	}
	samples := make([]linkSample, len(phones))
	for index := range phones {
		samples[index] = phones[index].recorder.getSample()
	}
	if err == nil { // The comparison would be empty if the messages never arrived.
		err = runSteps(ctx, len(phones), func(ctx context.Context, index int) error {
			return waitUntil(ctx, func() bool { return phones[index].class == idlePhone || phones[index].hasUnanswered.Load() })
		})
	}
	for index := range phones {
		phones[index].setOnline(ctx, false)
	}
	return samples, err
}

func (p *phone) writeBacklog(ctx context.Context) error {
	var queued []client.Message
	if p.class == downloadingPhone || p.class == leakingPhone {
		voiceNote := client.PreparedFile{Data: append([]byte(oggSignature), make([]byte, voiceNoteSize)...), Duration: time.Minute}
		message, err := p.writer.SendFile(p.conversationIDs[0], voiceNote, "", "")
		if err != nil {
			return err
		}
		queued, p.voiceNoteID = append(queued, message), message.ID
	}
	if p.class == busyPhone || p.class == leakingPhone {
		for index := range backlogCount * len(p.conversationIDs) {
			message, err := p.writer.Send(p.conversationIDs[index%len(p.conversationIDs)], messageText)
			if err != nil {
				return err
			}
			queued = append(queued, message)
		}
		if _, err := p.Send(p.conversationIDs[0], messageText); err != nil {
			return err
		}
	}
	for _, message := range queued {
		if _, err := p.writer.WaitMessage(ctx, message.ID); err != nil {
			return err
		}
	}
	return nil
}

// hasStartedDownload is also true for a phone that has nothing to download.
func (p *phone) hasStartedDownload() bool {
	if p.voiceNoteID == "" {
		return true
	}
	message, err := p.GetMessage(p.voiceNoteID)
	return err == nil && message.Attachment.TransferredSize > 0
}
