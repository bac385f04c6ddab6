package client

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func generateHints(count int) []byte {
	hints := make([]byte, count*onion.HintSize)
	rand.Read(hints)
	return slices.Concat(slices.SortedFunc(slices.Chunk(hints, onion.HintSize), bytes.Compare)...)
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkIdleRound is one client's work for a round with 125 foreign hints in its bucket.
func BenchmarkIdleRound(b *testing.B) {
	for _, contactCount := range []int{4, 100} {
		b.Run(fmt.Sprint("contactCount=", contactCount), func(b *testing.B) {
			s := newSimulation(b)
			m := s.addMember("Member")
			for _, contact := range s.addOfflineClients(contactCount) {
				testutil.RequireValue(introduce(m.Client, contact))
			}
			handler, rounds := sessionHandler{m.Client}, []session.RoundHints{{Hints: generateHints(125)}}
			for b.Loop() {
				// The round repeats, or false positives would accumulate with nobody to answer their reads.
				m.env.Clock.IndexRound, rounds[0].Round = s.round, s.round+1
				testutil.RequireValue(handler.FillSlots(s.buildSlotOffer(m, s.round+1)))
				testutil.PanicOnError(handler.HandleReceipt(session.Receipt{Round: s.round + 1}))
				for _, isBroadcast := range []bool{false, true} {
					testutil.PanicOnError(handler.HandleIndex(session.Index{
						IsBroadcast: isBroadcast, FirstRound: s.round + 1, LastRound: s.round + 1, Rounds: rounds,
					}))
				}
			}
		})
	}
}

// BenchmarkMessage is both clients' work for one direct message. Answers step the ratchet; a series does not.
func BenchmarkMessage(b *testing.B) {
	for _, name := range []string{"Series", "Answers"} {
		b.Run(name, func(b *testing.B) {
			s, sender, recipient, id, _ := newSingleSlotPair(b)
			var chainDuration time.Duration
			for _, m := range s.members {
				m.trace = Trace{}
				m.buildTrailer = func(slot session.Slot) []byte {
					defer func(start time.Time) { chainDuration += time.Since(start) }(time.Now())
					return s.chain.BuildTrailer(m.getPrivateKey(), s.round, slot.Seed, slot.Content)
				}
			}
			for b.Loop() {
				sender.sendText(id, strings.Repeat("x", 120))
				if s.runRounds(2); name == "Answers" {
					sender, recipient = recipient, sender
				}
			}
			b.ReportMetric(float64(b.Elapsed()-chainDuration)/float64(b.N), "ns/op")
			expectEqual(b, "message count", len(recipient.listTexts(id)), b.N)
		})
	}
}

// BenchmarkMemory reports the heap of an unconnected in-memory client with 4 contacts.
func BenchmarkMemory(b *testing.B) {
	for b.Loop() {
		s, initialBytes := newSimulation(b), getHeapBytes()
		clients := s.addOfflineClients(200)
		for i, c := range clients {
			c.trace = Trace{}
			testutil.RequireValue(introduce(c, clients[(i+1)%len(clients)]))
			testutil.RequireValue(introduce(c, clients[(i+2)%len(clients)]))
		}
		b.ReportMetric((getHeapBytes()-initialBytes)/float64(len(clients)), "bytes/client")
		runtime.KeepAlive(clients)
	}
}

// BenchmarkDayOfHints matches a day of 20 hints per round against 100 contacts.
func BenchmarkDayOfHints(b *testing.B) {
	s := newSimulation(b)
	m := s.addMember("Member")
	for _, contact := range s.addOfflineClients(100) {
		testutil.RequireValue(introduce(m.Client, contact))
	}
	index := session.Index{FirstRound: s.round + 1, LastRound: s.round + s.network.CountRounds(24*time.Hour)}
	for round := index.FirstRound; round <= index.LastRound; round++ {
		index.Rounds = append(index.Rounds, session.RoundHints{Round: round, Hints: generateHints(20)})
	}
	for b.Loop() {
		m.env.Clock.IndexRound = s.round
		testutil.PanicOnError(sessionHandler{m.Client}.HandleIndex(index))
	}
}

// BenchmarkFullGroup counts rounds at 2 slots per round.
func BenchmarkFullGroup(b *testing.B) {
	for b.Loop() {
		s := newSimulation(b)
		admin, observer, joiner := s.addMember("Admin"), s.addMember("Observer"), s.addMember("Joiner")
		id := testutil.RequireValue(introduceGroup("Full", admin.Client, append(s.addOfflineClients(MaxGroupSize-3), observer.Client)))
		firstRound := s.round
		s.joinGroup(id, admin, joiner)
		expectEqual(b, "member count", joiner.findConversation(id).MemberCount, MaxGroupSize)
		b.ReportMetric(float64(s.round-firstRound), "join-rounds")
		testutil.PanicOnError(admin.RemoveGroupMember(id, joiner.GetProfile().Member))
		b.ReportMetric(float64(s.runUntilIdle()), "removal-rounds")
	}
}

// BenchmarkLargeHistory uses an encrypted profile with 100,000 incoming messages and their evidence.
func BenchmarkLargeHistory(b *testing.B) {
	s, options := newSimulation(b), Options{Directory: b.TempDir(), Passphrase: "passphrase"}
	file := testutil.RequireValue(store.Open(options.Directory, options.Passphrase, store.Create))
	m, contact := s.addMemberWithStore("Member", file), s.addMember("Contact")
	testutil.PanicOnError(file.Finish())
	id := s.connectContacts(m, contact)
	testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
		for i := range uint64(100_000) {
			m.messages.InsertText(conversation, &schema.Message{
				ID: schema.GenerateID(), Sequence: i, Author: contact.env.Profile.MemberKey, State: MessageDelivered, Tag: make([]byte, 32),
				Content: franking.Content{Kind: franking.KindText, Text: fmt.Sprint(strings.Repeat("word ", 20), i)}, Evidence: make([]byte, 1200),
			})
		}
		return nil
	}))
	testutil.PanicOnError(m.Close())
	m.events = nil
	for name, use := range map[string]func(*Client) (count, expected int){
		"OpenAndListPage": func(c *Client) (int, int) {
			return len(testutil.RequireValue(c.ListMessages(id, Page{Limit: 100}))), 100
		},
		"OpenAndListAll": func(c *Client) (int, int) { return len(testutil.RequireValue(c.ListMessages(id, Page{}))), 100_000 },
		"OpenAndSearch": func(c *Client) (int, int) {
			return len(testutil.RequireValue(c.SearchMessages("", "word 9999", 0))), 11
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := testutil.RequireValue(Open(options))
				count, expected := use(c)
				expectEqual(b, "message count", count, expected)
				testutil.PanicOnError(c.Close())
			}
		})
	}
}
