package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// phoneLoad is a list of texts for a phone on low, and of its own.
type phoneLoad struct {
	contactCount, groupCount int
	// frames holds the texts that are sent before each frame.
	frames [][]loadText
}

// loadText has the index of its conversation in the concatenation of the chats and the groups.
type loadText struct {
	conversationIndex int
	isOwn             bool
}

// drawCarriedLoad draws a use for slotShare of a phone's slots, and returns texts for which that schedule has no wait of
// over maxWaitFrameCount. So the slots can carry the load, however it is divided among the conversations.
func drawCarriedLoad(random *rand.Rand, frameCount, maxWaitFrameCount int, slotShare float64) phoneLoad {
	load := phoneLoad{contactCount: 1 + random.IntN(6), groupCount: 1 + random.IntN(4), frames: make([][]loadText, frameCount)}
	ownShare, fullPageShare, skew := 0.7*random.Float64(), random.Float64(), random.IntN(4)
	order := random.Perm(load.contactCount + load.groupCount)
	drawConversation := func() int {
		index := random.IntN(len(order))
		for range skew {
			index = random.IntN(index + 1)
		}
		return order[index]
	}
	addTexts := func(frameIndex, count int, text loadText) {
		for range count {
			sendIndex := frameIndex - random.IntN(maxWaitFrameCount+1)
			load.frames[sendIndex] = append(load.frames[sendIndex], text)
		}
	}
	for frameIndex := maxWaitFrameCount; frameIndex < frameCount; frameIndex++ {
		isPageFull := false
		if frameIndex%2 == 0 && random.Float64() < slotShare {
			recordCount := 1 + random.IntN(2)
			if isPageFull = random.Float64() < fullPageShare; isPageFull {
				recordCount = 3
			}
			addTexts(frameIndex, recordCount, loadText{conversationIndex: drawConversation()})
		}
		if isOwn := random.Float64() < ownShare; random.Float64() < slotShare && (isOwn || !isPageFull) {
			addTexts(frameIndex, 1, loadText{drawConversation(), isOwn})
		}
	}
	return load
}

// runPhoneLoad returns the frames from each text's send to its arrival, in ascending order. With hasDownload, a file competes
// for the pages, and downloadedSize is its progress when the load ends.
func runPhoneLoad(t *testing.T, load phoneLoad, hasDownload bool) (waits []int, downloadedSize int) {
	s, phone, chatIDs, groupIDs := newBusyPhone(t, load.contactCount, load.groupCount)
	conversationIDs, sendRounds := slices.Concat(chatIDs, groupIDs), map[string]uint64{}
	var photo Message
	if hasDownload {
		s.enableChunkStore()
		photo = s.members[0].sendFile(chatIDs[0], generatePhoto(1), "")
	}
	for _, contact := range s.members[:load.contactCount] {
		contact.slotCount = s.network.Schedule.SlotLimit
	}
	runFrame := func() {
		s.runRound()
		for _, m := range s.members {
			for _, event := range m.events {
				if event.Kind == EventMessageReceived && sendRounds[event.Message.Text] != 0 {
					waits = append(waits, int(s.round-sendRounds[event.Message.Text]))
					delete(sendRounds, event.Message.Text)
				}
			}
			m.events = nil
		}
	}
	for frameIndex, texts := range load.frames {
		for index, text := range texts {
			sender := s.members[0]
			if text.isOwn {
				sender = phone
			} else if text.conversationIndex < load.contactCount {
				sender = s.members[text.conversationIndex]
			}
			sendRounds[sender.sendText(conversationIDs[text.conversationIndex], fmt.Sprint(frameIndex, index)).Text] = s.round
		}
		runFrame()
	}
	if hasDownload {
		downloadedSize = phone.getAttachmentView(photo).TransferredSize
	}
	for frameIndex := 0; len(sendRounds) > 0; frameIndex++ {
		if runFrame(); frameIndex == 1000 {
			t.Fatalf("%d texts have not arrived %d frames after the load", len(sendRounds), frameIndex)
		}
	}
	slices.Sort(waits)
	return waits, downloadedSize
}

func TestWaitIsBoundedAtAnyLoadThatTheSlotsCarry(t *testing.T) {
	const frameCount, scheduleWaitFrameCount, slotShare, maxWaitFrameCount = 240, 4, 0.85, 20
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			load, hasDownload := drawCarriedLoad(rand.New(rand.NewPCG(seed, 0)), frameCount, scheduleWaitFrameCount, slotShare), seed%2 == 1
			waits, downloadedSize := runPhoneLoad(t, load, hasDownload)
			t.Logf("%d texts waited %d frames in the median, and at most %d; %d bytes were downloaded",
				len(waits), waits[len(waits)/2], slices.Max(waits), downloadedSize)
			if slices.Max(waits) > maxWaitFrameCount {
				t.Errorf("the longest wait is %d frames, expected at most %d", slices.Max(waits), maxWaitFrameCount)
			}
			if hasDownload {
				expectAtLeast(t, "TransferredSize", downloadedSize, frameCount/60*3072)
			}
		})
	}
}
