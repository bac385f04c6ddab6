package client

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
	"github.com/fxamacker/cbor/v2"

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

// WriteMoveBackup is [Client.WriteBackup] for a profile that the caller closes and erases next. It first stops c, so every
// change that c has confirmed is in the backup, and every later call fails. The backup includes the drafts. Restoring it
// sets [Profile.IsMoved], and sends what was unsent.
func (c *Client) WriteMoveBackup(output io.Writer, passphrase string) error {
	return c.writeBackup(output, passphrase, true)
}

// copyBackupItems returns the content of a backup. The copy keeps a slow output from holding the profile lock.
func (c *Client) copyBackupItems(isMove bool) (items []backupItem, _ error) {
	prepare := func() error { c.outbox.MarkTextsInBackup(); return c.accountsync.Log.EnableProfileLog() }
	copyItems := func() error {
		for key, value := range c.env.DB.Scan(store.Span{Start: schema.TableProfile.BuildKey(), End: []byte{0xff}}) {
			if table := schema.Table(key[0]); (isMove || table != schema.TableDrafts) &&
				table != schema.TableExpiredTexts && table != schema.TableExpiredParts {
				items = append(items, backupItem{Key: key, Value: value})
			}
		}
		// A restore that the member has not confirmed is still one on the next device.
		if restoration := c.env.Profile.Restoration; isMove && (restoration == nil || restoration.IsMove) {
			items = append(items, backupItem{Key: backupMoveKey, Value: store.Encode(true)})
		}
		items = append(items, backupItem{Key: backupTimeKey, Value: store.Encode(c.env.Clock.GetNetworkTime().UnixMilli())})
		return nil
	}
	if isMove {
		err := c.env.DB.RunAndStop(errMoving, prepare, c.saveFinalState, copyItems)
		return items, err
	}
	err := cmp.Or(c.env.DB.Run(prepare), c.env.DB.Run(copyItems))
	return items, err
}

func (c *Client) writeBackup(output io.Writer, passphrase string, isMove bool) error {
	recipient, err := store.NewBackupPassphrase(passphrase)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	items, err := c.copyBackupItems(isMove)
	if err != nil {
		return err
	}
	encrypted, err := age.Encrypt(output, recipient)
	if err != nil {
		return err
	}
	for _, item := range items {
		if _, err := encrypted.Write(store.Encode(item)); err != nil {
			return err
		}
	}
	return encrypted.Close()
}

// IsOwnBackup reports whether backup is one of this member's profile, under passphrase.
func (c *Client) IsOwnBackup(backup io.Reader, passphrase string) bool {
	return IsBackupOf(c.GetProfile().Member, backup, passphrase)
}

// IsBackupOf is [Client.IsOwnBackup] for the member with a fingerprint, and needs no open profile.
func IsBackupOf(member string, backup io.Reader, passphrase string) bool {
	file, err := readBackupFile(backup, passphrase)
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
func Restore(options Options, backup io.Reader, backupPassphrase string) (*Client, error) {
	file, err := readBackupFile(backup, backupPassphrase)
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
			if err := c.importBackup(file.items, shared); err != nil {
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

// backupFile is a decrypted backup.
type backupFile struct {
	// id is the start of the file's SHA-256.
	id    schema.ID
	items []backupItem
	// profile is zero unless the first item is one.
	profile schema.Profile
}

// findTimeMs returns 0 for a backup without backupTimeKey.
func (f *backupFile) findTimeMs() (timeMs int64) {
	if len(f.items) > 0 && bytes.Equal(f.items[len(f.items)-1].Key, backupTimeKey) {
		_ = store.Decode(f.items[len(f.items)-1].Value, &timeMs)
	}
	return timeMs
}

// readBackupFile authenticates all of backup, so a damaged one changes no directory.
func readBackupFile(backup io.Reader, passphrase string) (*backupFile, error) {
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
	for decoder := cbor.NewDecoder(decrypted); err == nil; {
		var item backupItem
		if err = decoder.Decode(&item); err == nil {
			file.items = append(file.items, item)
		} else if err == io.EOF { //nolint:errorlint // A wrapped io.EOF means a truncated file.
			if file.id = schema.ID(digest.Sum(nil)); len(file.items) > 0 {
				_ = store.Decode(file.items[0].Value, &file.profile) // importBackup refuses a malformed one.
			}
			return file, nil
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrDamagedBackup, err)
}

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
