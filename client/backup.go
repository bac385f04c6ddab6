package client

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"github.com/fxamacker/cbor/v2"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
)

// backupItem is one key of the store. A backup is a sequence of them in CBOR, encrypted with age
// under a passphrase. The first is the profile, which holds the version.
type backupItem struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// WriteBackup writes the whole profile, keys and evidence included, encrypted under passphrase.
func (c *Client) WriteBackup(output io.Writer, passphrase string) error {
	recipient, err := age.NewScryptRecipient(store.NormalizePassphrase(passphrase))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	// The copy keeps a slow output from holding the mutex.
	items, err := evaluateTransaction(c, func() (items []backupItem, _ error) {
		for key, value := range c.store.Scan(store.Span{Start: tableProfile.buildKey(), End: tableEnd.buildKey()}) {
			items = append(items, backupItem{Key: key, Value: value})
		}
		return items, nil
	})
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

// Restore creates a profile from a backup. Stop using the profile that the backup came from.
//
// Once it runs, the client starts a new session with each contact, and reads what the mailboxes
// still retain. Direct messages that it can no longer decrypt cause a [NoticeUndecryptable].
func Restore(options Options, backup io.Reader, backupPassphrase string) (*Client, error) {
	identity, err := age.NewScryptIdentity(store.NormalizePassphrase(backupPassphrase))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	decrypted, err := age.Decrypt(bufio.NewReader(backup), identity)
	if _, isWrongPassphrase := errors.AsType[*age.NoIdentityMatchError](err); isWrongPassphrase {
		err = ErrWrongPassphrase
	}
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	// One transaction imports the items and resets the sessions, so no crash leaves old sending keys in use.
	return openClient(options, true, func(c *Client, shared *session.Shared) error {
		return c.runTransaction(func() error {
			if c.loadValue(c.profile.getKey(), &c.profile) && c.profile.Membership != nil {
				return errProfileExists
			}
			if err := c.importBackup(decrypted, shared); err != nil {
				c.stopClient(fmt.Errorf("read the backup: %w", err))
			}
			return nil
		})
	})
}

func (c *Client) importBackup(decrypted io.Reader, shared *session.Shared) error {
	for decoder := cbor.NewDecoder(decrypted); ; {
		var item backupItem
		if err := decoder.Decode(&item); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		c.store.Put(item.Key, item.Value)
	}
	if err := c.loadProfile(shared); err != nil {
		return err
	}
	c.profile.RestoredRound = c.network.RoundAt(c.getLocalTime())
	c.saveRecord(&c.profile)
	for _, conversation := range c.conversations {
		if conversation.Contact != nil {
			c.resetSessions(conversation)
		}
	}
	return nil
}
