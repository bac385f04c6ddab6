package store

import (
	"errors"

	"filippo.io/age"

	"hushmarket.example/hush/internal/base/isolate"
)

// BackupPassphrase is age's passphrase recipient and identity. It isolates their scrypt, which needs 256 MiB.
type BackupPassphrase string

// backupKeyJob has either the file key or the stanzas, and its result has the other.
type backupKeyJob struct {
	Passphrase string
	FileKey    []byte
	Stanzas    []*age.Stanza
	// Failure is the text of the result's error.
	Failure           string
	IsWrongPassphrase bool
}

var runBackupKeyJob = isolate.Register("scrypt", func(job backupKeyJob) (result backupKeyJob) {
	recipient, recipientErr := age.NewScryptRecipient(job.Passphrase)
	identity, identityErr := age.NewScryptIdentity(job.Passphrase)
	err := errors.Join(recipientErr, identityErr)
	if err == nil && job.FileKey != nil {
		result.Stanzas, err = recipient.Wrap(job.FileKey)
	} else if err == nil {
		result.FileKey, err = identity.Unwrap(job.Stanzas)
	}
	if err != nil {
		result.Failure, result.IsWrongPassphrase = err.Error(), errors.Is(err, age.ErrIncorrectIdentity)
	}
	return result
})

// NewBackupPassphrase refuses an empty passphrase.
func NewBackupPassphrase(passphrase string) (BackupPassphrase, error) {
	if passphrase == "" {
		return "", errors.New("the backup's passphrase is empty")
	}
	return BackupPassphrase(NormalizePassphrase(passphrase)), nil
}

func (p BackupPassphrase) runJob(job backupKeyJob) (backupKeyJob, error) {
	job.Passphrase = string(p)
	result, err := runBackupKeyJob(job)
	switch {
	case err != nil:
		return result, errors.Join(ErrKeyDerivation, err)
	case result.IsWrongPassphrase:
		return result, age.ErrIncorrectIdentity
	case result.Failure != "":
		return result, errors.New(result.Failure)
	}
	return result, nil
}

// ErrKeyDerivation means that the device could not derive a backup's key. It says nothing about the backup.
var ErrKeyDerivation = errors.New("cannot derive the backup's key")

// Wrap implements age.Recipient. It must be a file's only recipient.
func (p BackupPassphrase) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	result, err := p.runJob(backupKeyJob{FileKey: fileKey})
	return result.Stanzas, err
}

// Unwrap implements age.Identity.
func (p BackupPassphrase) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	result, err := p.runJob(backupKeyJob{Stanzas: stanzas})
	return result.FileKey, err
}
