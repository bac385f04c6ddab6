package client

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history/migration"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// storeLegacyHistory replaces m's history with textCount texts as profile version 1 has them, and returns the lines of
// describeHistory. Their rounds and sequence numbers agree only roughly with their order, and every tenth is unread.
func (s *simulation) storeLegacyHistory(m, contact *member, conversationID string, textCount int) (lines []string) {
	random, id := rand.New(rand.NewPCG(1, 2)), schema.ParseID(conversationID)
	s.round += uint64(textCount)
	testutil.PanicOnError(m.updateConversation(conversationID, func(conversation *schema.Conversation) error {
		m.eraser.DeleteContent(conversation)
		for index := range uint64(textCount) {
			round := s.round - uint64(textCount) + index/2 - random.Uint64N(5)
			timeMs := s.network.CloseTime(round).UnixMilli()
			if index%100 == 50 {
				m.env.DB.PutValue(schema.TableLegacyEvents.BuildKey(id[:], schema.EncodeUint64(2*index)),
					schema.HistoryEvent{Kind: HistoryTimerEnded, Position: 2 * index, TimeMs: timeMs})
				lines = append(lines, "timer_ended")
			}
			row := &schema.Message{
				ID: schema.GenerateID(), ConversationID: id, Position: 2*index + 1, Author: contact.env.Profile.MemberKey, AuthorName: "Former",
				Content: franking.Content{Kind: franking.KindText, Text: fmt.Sprint(strings.Repeat("word ", 20), index)},
				State:   MessageDelivered, TimeMs: timeMs, Round: round, Tag: make([]byte, 32), IsUnread: index%10 == 0,
				Sequence: index * directory.MaxSlotsPerRound / 4,
			}
			if index%10 > 6 {
				row.Author, row.AuthorName, row.Sequence = m.env.Profile.MemberKey, m.env.Profile.Name, row.Sequence/2
			} else {
				m.env.DB.Put(schema.TableEvidence.BuildKey(row.ID[:]), make([]byte, 1200))
			}
			key := schema.TableLegacyHistory.BuildKey(row.BuildKey()[1:])
			m.env.DB.PutValue(key, row)
			if m.env.DB.Put(schema.TableMessageKeys.BuildKey(row.ID[:]), key); row.IsUnread {
				conversation.UnreadCount++
				m.env.DB.Put(schema.TableUnread.BuildKey(key), row.ID[:])
			}
			lines = append(lines, row.AuthorName+": "+row.Content.Text)
		}
		m.env.Profile.Version = 1
		m.env.DB.SaveRecord(&m.env.Profile)
		m.env.DB.SaveRecord(conversation)
		return nil
	}))
	return lines
}

// interruptedStore fails each commit after the first.
type interruptedStore struct {
	store.Store
	commitCount int
}

var errInterrupted = errors.New("interrupted")

func (s *interruptedStore) Commit() error {
	if s.commitCount++; s.commitCount > 1 {
		return errInterrupted
	}
	return s.Store.Commit()
}

func countItems(items iter.Seq2[[]byte, []byte]) (count int) {
	for range items {
		count++
	}
	return count
}

func TestInterruptedMigrationResumesAndKeepsTheHistory(t *testing.T) {
	t.Parallel()
	const textCount = 2*migration.BatchSize + 100
	s, m, contact, id := newContactPair(t)
	expected := s.storeLegacyHistory(m, contact, id, textCount)
	backup := m.copyItems()
	for previousCount := textCount; previousCount > 0; {
		expectError(t, getError(newClient(s.buildOptions(m), &interruptedStore{Store: m.backend}, loadClient)), errInterrupted)
		count := countItems(m.backend.Scan(store.SelectPrefix(schema.TableLegacyHistory.BuildKey())))
		if count >= previousCount || previousCount-count > migration.BatchSize {
			t.Fatalf("one commit leaves %d of %d texts, expected it to move one batch", count, previousCount)
		}
		previousCount = count
	}
	s.restartMember(m)
	for _, migrated := range []*member{m, s.restoreItems(backup)} {
		expectEqual(t, "the history is unchanged", slices.Equal(migrated.describeHistory(id), expected), true)
		first := testutil.RequireValue(migrated.FindFirstUnread(id))
		testutil.PanicOnError(migrated.DeleteMessage(first.ID))
		expectEqual(t, "unread count", migrated.findConversation(id).UnreadCount, textCount/10-1)
		testutil.PanicOnError(migrated.MarkRead(id, ""))
		expectEqual(t, "unread count after reading", migrated.findConversation(id).UnreadCount, 0)
		expectEqual(t, "count of unread keys", len(migrated.env.DB.ListKeys(schema.TableUnread.BuildKey())), 0)
	}
	s.members = s.members[:2]
	s.exchangeTexts(id, "new ", 2, m, contact)
	expectEqual(t, "the newest texts", strings.Join(m.listTexts(id)[textCount-1:], ", "), "new 0, new 1")
}

// The first two releases could store a late text after the later ones of its author.
func TestMigrationRestoresAnAuthorsOrder(t *testing.T) {
	s, m, contact, id := newContactPair(t)
	expected := s.storeLegacyHistory(m, contact, id, 5)
	testutil.PanicOnError(m.env.DB.Run(func() error {
		first := database.ListValues[schema.Message](&m.env.DB, schema.TableLegacyHistory.BuildKey())[0]
		m.env.DB.Delete(schema.TableLegacyHistory.BuildKey(first.BuildKey()[1:]))
		m.env.DB.Delete(schema.TableUnread.BuildKey(schema.TableLegacyHistory.BuildKey(first.BuildKey()[1:])))
		first.Position, first.Round, first.TimeMs = 100, s.round, s.network.CloseTime(s.round).UnixMilli()
		m.env.DB.PutValue(schema.TableLegacyHistory.BuildKey(first.BuildKey()[1:]), first)
		return nil
	}))
	s.restartMember(m)
	s.expectHistory(m, id, expected...)
	expectEqual(t, "first unread text", testutil.RequireValue(m.FindFirstUnread(id)).Text, m.listTexts(id)[0])
}

// BenchmarkHistoryMigration opens an encrypted profile of version 1 with 100,000 texts.
func BenchmarkHistoryMigration(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s, options := newSimulation(b), Options{Directory: b.TempDir(), Passphrase: "passphrase"}
		file := testutil.RequireValue(store.Open(options.Directory, options.Passphrase, store.Create))
		m, contact := s.addMemberWithStore("Member", file), s.addMember("Contact")
		testutil.PanicOnError(file.Finish())
		id := s.connectContacts(m, contact)
		s.storeLegacyHistory(m, contact, id, 100_000)
		testutil.PanicOnError(m.Close())
		b.StartTimer()
		c := testutil.RequireValue(Open(options))
		b.StopTimer()
		expectEqual(b, "message count", len(testutil.RequireValue(c.ListMessages(id, Page{}))), 100_000)
		testutil.PanicOnError(c.Close())
		b.StartTimer()
	}
}

// Concurrent posts are out of sequence within their round, and each such pair needs a lower round.
func TestMigrationKeepsTheOrderOnANetworkWithFewRounds(t *testing.T) {
	s, m, contact, id := newContactPair(t)
	firstRound := s.round
	expected := s.storeLegacyHistory(m, contact, id, 3000)
	s.round = firstRound
	testutil.PanicOnError(m.env.DB.Run(func() error {
		for _, row := range database.ListValues[schema.Message](&m.env.DB, schema.TableLegacyHistory.BuildKey()) {
			row.Round, row.TimeMs = 20, s.network.CloseTime(20).UnixMilli()
			m.env.DB.PutValue(schema.TableLegacyHistory.BuildKey(row.BuildKey()[1:]), row)
		}
		return nil
	}))
	s.restartMember(m)
	expectEqual(t, "the history is unchanged", slices.Equal(m.describeHistory(id), expected), true)
	messages := testutil.RequireValue(m.ListMessages(id, Page{}))
	events := testutil.RequireValue(m.ListHistoryEvents(id, Page{AfterID: messages[49].ID, BeforeID: messages[50].ID}))
	expectEqual(t, "event count between two texts", len(events), 1)
	testutil.PanicOnError(m.DeleteMessage(messages[0].ID))
	expectEqual(t, "text count after a deletion", len(m.listTexts(id)), 2999)
}
