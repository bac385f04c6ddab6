package client

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
	"github.com/fxamacker/cbor/v2"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
)

// backupItem is one key of the store. A backup is a sequence of them in CBOR, encrypted with age
// under a passphrase. The first is the profile, which holds the version.
type backupItem struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// backupTimeKey is that of the last item, in Unix milliseconds. Older backups lack it.
var backupTimeKey = schema.TableDocuments.BuildKey([]byte("backup-time"))

// backupMoveKey is present in a result of WriteMoveBackup.
var backupMoveKey = schema.TableDocuments.BuildKey([]byte("backup-move"))

// WriteBackup writes the whole profile, keys and evidence included, encrypted under passphrase.
func (c *Client) WriteBackup(output io.Writer, passphrase string) error {
	return c.writeBackup(output, passphrase, false)
}

// WriteMoveBackup is [Client.WriteBackup] for a profile that the caller closes and erases next. It stops c, so every
// change that c has confirmed is in the backup, and every later call fails. The backup includes the drafts. Restoring it
// sets [Profile.IsMoved], and sends what was unsent.
func (c *Client) WriteMoveBackup(output io.Writer, passphrase string) error {
	c.closeMutex.Lock() // The end of Run makes its caller close c, which must not release the store yet.
	defer c.closeMutex.Unlock()
	return c.writeBackup(output, passphrase, true)
}

// scanBackupItems passes the content of a backup to handleItem, which runs without the profile lock. Its memory is one batch,
// and the rows that change meanwhile.
func (c *Client) scanBackupItems(isMove bool, handleItem func(backupItem) error) error {
	prepare := func() error { c.outbox.MarkTextsInBackup(); return c.accountsync.Log.EnableProfileLog() }
	err := c.finishErasures()
	if err == nil && isMove {
		err = c.env.DB.RunAndStop(errMoving, prepare, c.saveFinalState)
	} else if err == nil {
		err = c.env.DB.Run(prepare)
	}
	if err != nil {
		return err
	}
	var snapshot *database.Snapshot
	var lastItems []backupItem
	c.env.DB.View(func() {
		snapshot = c.env.DB.OpenSnapshot(store.Span{Start: schema.TableProfile.BuildKey(), End: []byte{0xff}}, errMoving)
		// A restore that the member has not confirmed is still one on the next device.
		if restoration := c.env.Profile.Restoration; isMove && (restoration == nil || restoration.IsMove) {
			lastItems = append(lastItems, backupItem{Key: backupMoveKey, Value: store.Encode(true)})
		}
		lastItems = append(lastItems, backupItem{Key: backupTimeKey, Value: store.Encode(c.env.Clock.GetNetworkTime().UnixMilli())})
	})
	defer snapshot.Close()
	batch, err := snapshot.ReadBatch()
	for ; len(batch) > 0 && err == nil; batch, err = snapshot.ReadBatch() {
		for _, item := range batch {
			if table := schema.Table(item.Key[0]); !isMove && table == schema.TableDrafts ||
				table == schema.TableExpiredTexts || table == schema.TableExpiredParts {
				continue
			}
			if err := handleItem(backupItem{Key: item.Key, Value: item.Value}); err != nil {
				return err
			}
		}
	}
	for _, item := range lastItems {
		if err == nil {
			err = handleItem(item)
		}
	}
	return err
}

func (c *Client) writeBackup(output io.Writer, passphrase string, isMove bool) error {
	recipient, err := store.NewBackupPassphrase(passphrase)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	encrypted, err := age.Encrypt(output, recipient)
	if err != nil {
		return err
	}
	if err := c.scanBackupItems(isMove, func(item backupItem) error {
		_, err := encrypted.Write(store.Encode(item))
		return err
	}); err != nil {
		return err
	}
	return encrypted.Close()
}

// IsOwnBackup reports whether backup is one of this member's profile, under passphrase.
func (c *Client) IsOwnBackup(backup io.Reader, passphrase string) bool {
	return IsBackupOf(c.GetProfile().Member, backup, passphrase)
}

// IsBackupOf is [Client.IsOwnBackup] for the member with a fingerprint, and needs no open profile.
func IsBackupOf(member string, backup io.Reader, passphrase string) bool {
	file, err := readBackupFile(backup, passphrase, func(backupItem) {})
	return err == nil && franking.FormatFingerprint(file.profile.MemberKey) == member
}

// Restore creates a profile from a backup. Stop using the profile that the backup came from. If the
// directory holds a damaged profile, Restore moves that to a subdirectory.
//
// Once it runs, the client recovers what has happened since the backup, as far as the mailboxes and the
// contacts still have it. [Client.ListGaps] says where a history may be incomplete. Unsent messages are
// [MessageHeld], and the links and the display name wait for [Client.ConfirmRestore].
//
// If the directory holds the backup of a move, Restore returns [ErrUnfinishedMove] unless backup is that one or continues it.
//
// A large backup is held in memory unless backup is an [io.Seeker], such as a file.
func Restore(options Options, backup io.Reader, backupPassphrase string) (*Client, error) {
	file, scanItems, err := authenticateBackup(backup, backupPassphrase)
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	movedID, err := checkCanReplaceMove(options.Directory, file, backupPassphrase)
	if err != nil {
		return nil, err
	}
	// One transaction imports the items and resets the sessions, so no crash leaves old sending keys in use.
	return openClient(options, store.CreateOverDamaged, func(c *Client, shared *session.Shared) error {
		return c.env.DB.Run(func() error {
			if existing := (schema.Profile{}); c.env.DB.LoadValue(c.env.Profile.GetKey(), &existing) && existing.Membership != nil {
				return errProfileExists
			}
			err := scanItems(func(item backupItem) { c.env.DB.Put(item.Key, item.Value) })
			if err == nil {
				err = c.importBackup(nil, shared)
			}
			if err != nil {
				c.env.DB.Stop(fmt.Errorf("read the backup: %w", err))
			}
			for _, id := range []schema.ID{movedID, file.id} {
				if ids := &c.env.Profile.RestoredBackupIDs; !id.IsZero() && !slices.Contains(*ids, id) {
					*ids = schema.AppendBounded(*ids, id, maxRestoredBackupCount)
				}
			}
			return nil
		})
	})
}

// backupFile describes a backup.
type backupFile struct {
	// id is the start of the file's SHA-256.
	id schema.ID
	// profile is zero unless the first item is one, and timeMs is 0 for a backup without backupTimeKey.
	profile schema.Profile
	timeMs  int64
}

// maxBufferedBackupSize is the size above which a backup is read twice, at the cost of a second key derivation.
const maxBufferedBackupSize = 16 << 20

// authenticateBackup reads all of backup, so a damaged one changes no directory. scanItems then yields its items.
func authenticateBackup(backup io.Reader, passphrase string) (_ *backupFile, scanItems func(func(backupItem)) error, _ error) {
	var items []backupItem
	var startOffset int64
	seeker, canSeek := backup.(io.Seeker)
	if canSeek {
		offset, err := seeker.Seek(0, io.SeekCurrent)
		startOffset, canSeek = offset, err == nil // A pipe is an io.Seeker too.
	}
	size := 0
	file, err := readBackupFile(backup, passphrase, func(item backupItem) {
		if size += len(item.Value); canSeek && size > maxBufferedBackupSize {
			items = nil
		} else {
			items = append(items, item)
		}
	})
	return file, func(handleItem func(backupItem)) error {
		for _, item := range items {
			handleItem(item)
		}
		if items != nil || size == 0 {
			return nil
		}
		if _, err := seeker.Seek(startOffset, io.SeekStart); err != nil {
			return err
		}
		_, err := readBackupFile(backup, passphrase, handleItem)
		return err
	}, err
}

// readBackupFile passes each item to handleItem. Only a nil error shows that the backup is complete.
func readBackupFile(backup io.Reader, passphrase string, handleItem func(backupItem)) (*backupFile, error) {
	file, digest := new(backupFile), sha256.New()
	identity, err := store.NewBackupPassphrase(passphrase)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	decrypted, err := age.Decrypt(bufio.NewReader(io.TeeReader(backup, digest)), identity)
	if _, isWrongPassphrase := errors.AsType[*age.NoIdentityMatchError](err); isWrongPassphrase {
		return nil, ErrWrongPassphrase
	} else if errors.Is(err, store.ErrKeyDerivation) {
		return nil, err
	}
	for decoder, isFirst := cbor.NewDecoder(decrypted), true; err == nil; isFirst = false {
		var item backupItem
		if err = decoder.Decode(&item); err == nil {
			if isFirst {
				_ = store.Decode(item.Value, &file.profile) // importBackup refuses a malformed one.
			} else if bytes.Equal(item.Key, backupTimeKey) {
				_ = store.Decode(item.Value, &file.timeMs)
			}
			handleItem(item)
		} else if err == io.EOF { //nolint:errorlint // A wrapped io.EOF means a truncated file.
			file.id = schema.ID(digest.Sum(nil))
			return file, nil
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrDamagedBackup, err)
}

// importBackup stores items, and opens the profile that they and the earlier writes of the transaction make.
func (c *Client) importBackup(items []backupItem, shared *session.Shared) error {
	for _, item := range items {
		c.env.DB.Put(item.Key, item.Value)
	}
	c.env.Account.IsFromBackup = true
	if err := migrateHistory(&c.env, func(batch func() error) error { return batch() }); err != nil {
		return err
	}
	if err := c.loadProfile(shared); err != nil {
		return err
	}
	backupMs := c.env.Network.CloseTime(c.env.Clock.IndexRound).UnixMilli()
	c.env.DB.LoadValue(backupTimeKey, &backupMs)
	c.env.DB.Delete(backupTimeKey)
	isMove := c.env.DB.HasKey(backupMoveKey)
	c.env.DB.Delete(backupMoveKey)
	return c.recovery.BeginRestoration(schema.Restoration{BackupMs: backupMs, IsMove: isMove})
}
