package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
	"filippo.io/age/armor"

	"hushmarket.example/hush/internal/protocol/directory"
)

// WriteBackup encrypts secret under passphrase, into a new ASCII-armored age file.
func WriteBackup(path string, secret []byte, passphrase string) error {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	var output bytes.Buffer
	armored := armor.NewWriter(&output)
	plaintext, err := age.Encrypt(armored, recipient)
	if err != nil {
		return err
	}
	_, err = plaintext.Write(secret)
	if err := errors.Join(err, plaintext.Close(), armored.Close()); err != nil {
		return err
	}
	return createFile(path, output.Bytes())
}

// ReadBackup is the inverse of WriteBackup.
func ReadBackup(path, passphrase string) ([]byte, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	return parseFile(path, func(data []byte) ([]byte, error) {
		plaintext, err := age.Decrypt(armor.NewReader(newTextReader(data)), identity)
		if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
			return nil, errors.New("the passphrase is wrong")
		} else if err != nil {
			return nil, err
		}
		return io.ReadAll(plaintext)
	})
}

// ExportIdentity returns an operator's private key, for RestoreIdentity.
func (d Deployment) ExportIdentity(operator directory.Operator) ([]byte, error) {
	key, err := parseFile(d.GetIdentityKeyPath(operator), decodePrivateKey)
	if err != nil {
		return nil, err
	}
	return encodePrivateKey(key)
}

// RestoreIdentity rebuilds an operator's subdirectory from its exported key and from public/.
func (d Deployment) RestoreIdentity(operator directory.Operator, exported []byte) error {
	store, err := d.LoadStore()
	if err != nil {
		return fmt.Errorf("%w\nfirst copy public/ from any node or operator into %s", err, d)
	}
	key, err := decodePrivateKey(exported)
	if err != nil || !store.Network.IdentityKey(operator).Equal(key.Public()) {
		return fmt.Errorf("the backup is not the identity key of %s in this network's genesis", directory.FormatOperator(operator))
	}
	if err := d.saveIdentity(operator, key); err != nil {
		return err
	}
	return d.restoreEditableTopology(store.Topology(operator))
}

// restoreEditableTopology writes a missing topology.toml, if the deployment has its operator's identity key.
func (d Deployment) restoreEditableTopology(topology *directory.Topology) error {
	_, keyError := os.Stat(d.GetIdentityKeyPath(topology.Operator))
	if _, err := os.Stat(d.GetTopologyPath(topology.Operator)); keyError == nil && os.IsNotExist(err) {
		if err := d.saveOwnTopology(baseFileName, topology); err != nil {
			return err
		}
		return d.WriteTopology(topology.Topology)
	}
	return nil
}
