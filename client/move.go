package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// ErrUnfinishedMove means that a directory holds what may be the only copy of a profile, which the call would replace.
var ErrUnfinishedMove = errors.New("this directory holds moved.backup, the file of an unfinished move to another device")

// errMoving stops a client whose content has been copied for a move.
var errMoving = fmt.Errorf("%w: the profile is moving to another device", ErrNotAllowed)

// maxRestoredBackupCount bounds schema.Profile.RestoredBackupIDs.
const maxRestoredBackupCount = 32

// MoveProfile replaces the profile's files with a result of [Client.WriteMoveBackup] under the profile's passphrase, and
// closes c. If it fails, the profile is whole. If [Client.IsStopped] then holds, call [Open] to continue.
func (c *Client) MoveProfile(passphrase string) error {
	if c.file == nil {
		return fmt.Errorf("%w: the profile has no directory", ErrNotAllowed)
	}
	// A mistyped passphrase would make the only copy unreadable.
	if err := store.CheckPassphrase(c.directory, passphrase); err != nil {
		return err
	}
	if moved, err := store.OpenMovedBackup(c.directory); err == nil { // An earlier release could leave it beside a profile.
		isOwn := c.IsOwnBackup(moved, passphrase)
		if err := moved.Close(); err != nil || !isOwn {
			return errors.Join(err, ErrUnfinishedMove)
		}
	}
	c.closeMutex.Lock() // The end of Run makes its caller close c, which must not release the files yet.
	err := c.file.PrepareMove(func(output io.Writer) error { return c.writeBackup(output, passphrase, true) })
	c.closeMutex.Unlock()
	return errors.Join(err, c.Close())
}

// IsStopped reports whether c was closed or moved, or its store has failed.
func (c *Client) IsStopped() (isStopped bool) {
	c.env.DB.View(func() { isStopped = c.env.DB.Err() != nil })
	return isStopped
}

// HasMovedBackup reports whether [ReadMovedBackup] has a result.
func HasMovedBackup(profileDirectory string) bool { return store.HasMovedBackup(profileDirectory) }

// ReadMovedBackup returns the backup that [Client.MoveProfile] has left in profileDirectory, or ErrNotFound.
func ReadMovedBackup(profileDirectory string) ([]byte, error) {
	moved, err := store.OpenMovedBackup(profileDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the backup of a move %w", ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer moved.Close()
	return io.ReadAll(moved)
}

// checkCanReplaceMove precedes the creation of a profile from restored, which is nil for a join. It returns the ID of the
// directory's moved backup if restored continues that, and ErrUnfinishedMove if not.
func checkCanReplaceMove(directory string, restored *backupFile, passphrase string) (movedID schema.ID, _ error) {
	if directory == "" || store.Exists(directory) || !store.HasMovedBackup(directory) {
		return movedID, nil
	}
	movedID, err := identifyMovedBackup(directory)
	switch {
	case err != nil:
		return movedID, err
	case restored == nil:
		return movedID, ErrUnfinishedMove
	case restored.id == movedID || slices.Contains(restored.profile.RestoredBackupIDs, movedID):
		return movedID, nil
	}
	// An earlier release recorded no ID when it restored the moved backup on the other device.
	file, err := store.OpenMovedBackup(directory)
	if err != nil {
		return movedID, err
	}
	defer file.Close()
	if moved, err := readBackupFile(file, passphrase, func(backupItem) {}); err != nil ||
		moved.profile.MemberKey != restored.profile.MemberKey || restored.profile.RestoredRound <= moved.profile.RestoredRound ||
		restored.timeMs <= moved.timeMs {
		return movedID, ErrUnfinishedMove
	}
	return movedID, nil
}

func identifyMovedBackup(directory string) (schema.ID, error) {
	moved, err := store.OpenMovedBackup(directory)
	if err != nil {
		return schema.ID{}, err
	}
	defer moved.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, moved)
	return schema.ID(digest.Sum(nil)), err
}

// removeContinuedMove deletes a moved backup that the open profile continues, because later deletions would not reach it.
func (c *Client) removeContinuedMove() {
	if movedID, err := identifyMovedBackup(c.directory); err == nil && slices.Contains(c.env.Profile.RestoredBackupIDs, movedID) {
		_ = store.RemoveMovedBackup(c.directory) // The next opening tries again.
	}
}
