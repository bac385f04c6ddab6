package client

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"reflect"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/testutil"
)

// meteredStore counts the bytes that are scanned, and the most that one transaction deletes.
type meteredStore struct {
	store.Store
	scannedSize, deletedSize, maxDeletedSize int
}

func (s *meteredStore) Scan(span store.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range s.Store.Scan(span) {
			if s.scannedSize += len(value); !yield(key, value) {
				return
			}
		}
	}
}

func (s *meteredStore) Delete(key []byte) {
	s.deletedSize += len(s.Get(key))
	s.Store.Delete(key)
}

func (s *meteredStore) Commit() error {
	s.maxDeletedSize, s.deletedSize = max(s.maxDeletedSize, s.deletedSize), 0
	return s.Store.Commit()
}

const largeFileSize, largeFileCount = 2 << 20, 10

// newLargeProfile returns a member whose only chat has largeFileCount files.
func newLargeProfile(t *testing.T) (s *simulation, m *member, backend *meteredStore, conversationID string) {
	s, backend = newSimulation(t), &meteredStore{Store: store.NewMemory()}
	m = s.addMemberWithStore("Member", backend)
	conversationID = s.connectContacts(s.addMember("Contact"), m)
	for index := range largeFileCount {
		sent := m.sendFile(conversationID, PreparedFile{Name: "file", Data: generateBytes(byte(index), largeFileSize)}, "")
		testutil.RequireValue(m.CancelMessage(sent.ID))
	}
	return s, m, backend, conversationID
}

func TestBackupStreamsOneStateOfTheProfile(t *testing.T) {
	_, m, backend, id := newLargeProfile(t)
	expected, writtenSize := m.takeBackup(), 0
	backend.scannedSize = 0
	var items []backupItem
	testutil.RequireNoError(t, m.scanBackupItems(false, func(item backupItem) error {
		if len(items) == 0 {
			expectEqual(t, "the first item follows a part of the profile", backend.scannedSize < 2*largeFileSize, true)
		}
		if writtenSize += len(item.Value); len(items) < 3 || writtenSize > largeFileCount*largeFileSize/2 && len(m.listTexts(id)) > 0 {
			m.sendText(id, "during the backup")
			testutil.PanicOnError(m.DeleteMessage(testutil.RequireValue(m.ListMessages(id, Page{}))[0].ID))
		}
		items = append(items, item)
		return nil
	}))
	expectEqual(t, "the backup has the state of its start", reflect.DeepEqual(items[:len(items)-1], expected), true)
}

func TestLargeBackupIsRestoredFromAFile(t *testing.T) {
	testutil.SkipInQuickTier(t, "derives four keys from passphrases")
	_, m, _, id := newLargeProfile(t)
	var backup bytes.Buffer
	testutil.RequireNoError(t, m.WriteBackup(&backup, "passphrase"))
	restored := testutil.RequireValue(Restore(Options{}, bytes.NewReader(backup.Bytes()), "passphrase"))
	defer restored.Close()
	last := testutil.RequireValue(restored.ListMessages(id, Page{}))[largeFileCount-1]
	expectEqual(t, "the last file is whole", bytes.Equal(testutil.RequireValue(restored.ReadFile(last.ID)),
		generateBytes(largeFileCount-1, largeFileSize)), true)

	// A page uploads its backup, which cannot be read twice.
	upload := bytes.NewBuffer(backup.Bytes())
	_, scanItems, err := authenticateBackup(io.MultiReader(upload), "passphrase")
	testutil.RequireNoError(t, err)
	heldSize, wasUploadRead := 0, upload.Len() == 0
	testutil.RequireNoError(t, scanItems(func(item backupItem) { heldSize += len(item.Value) }))
	if wasUploadRead && heldSize > maxBufferedBackupSize {
		err = errors.New("the whole backup is in memory before its first item is stored")
	}
	testutil.ExpectFailure(t, "the page holds a whole backup in memory", err)
}

func TestDeletingAChatErasesItsFilesInSmallTransactions(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		s, m, backend, id := newLargeProfile(t)
		if isInterrupted {
			testutil.PanicOnError(m.updateConversation(id, m.accountsync.Applier.DeleteChat))
			s.restartMember(m)
			s.runRounds(largeFileCount)
		} else {
			testutil.PanicOnError(m.DeleteConversation(id))
		}
		expectEqual(t, "a transaction erases over three files", backend.maxDeletedSize > 3*largeFileSize, false)
		expectEqual(t, "a file remains", slices.ContainsFunc(m.copyItems(), func(item backupItem) bool {
			return len(item.Value) >= largeFileSize
		}), false)
	}
}

func TestRestoredProfileReadsWhileTheServersRefuseWrites(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	carol := s.addMember("Carol")
	backup := bob.takeBackup()
	testutil.PanicOnError(bob.SetBlocked(carol.GetProfile().Member, true))
	s.runUntilIdle()
	bob.isOffline = true
	s.sendDelivered(alice, id, "delivered")
	s.isStorageFull = true
	bob = s.restoreItems(backup)
	s.runRounds(30)
	s.expectTexts(bob, id, "delivered")
	expectEqual(t, "block count", len(testutil.RequireValue(bob.ListBlocked())), 1)
	s.isStorageFull = false
	s.runUntilIdle()
	expectEqual(t, "notices", bob.formatNotices(), "restored")
}
