package provision

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const privateKeyBlockType = "PRIVATE KEY"

// formatDescriptorBlockType names the operator, so that a descriptor saved under another's name is refused.
func formatDescriptorBlockType(operator directory.Operator) string {
	return "HUSH V1 " + strings.ToUpper(directory.FormatOperator(operator)) + " PUBLIC KEY"
}

// InitializeOperator creates the identity key, descriptor and editable topology of topology's
// operator. It fails if that operator has an identity.
func (d Deployment) InitializeOperator(topology *hushpb.Topology) error {
	operator := topology.Operator
	if _, err := d.readDescriptor(operator); err == nil {
		return fmt.Errorf("%s already has an identity in %s: %w", directory.FormatOperator(operator), d.GetDescriptorPath(operator), fs.ErrExist)
	}
	encoded, err := encodeTopology(topology)
	if err != nil {
		return err
	}
	// An interrupted call has written the same topology, and then the key.
	existing, _ := os.ReadFile(d.GetTopologyPath(operator))
	if key, err := parseFile(d.GetIdentityKeyPath(operator), decodePrivateKey); err == nil && bytes.Equal(existing, encoded) {
		return d.saveIdentity(operator, key)
	}
	if err := refuseOverwrite(d.GetIdentityKeyPath(operator)); err != nil {
		return err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err := errors.Join(err, d.WriteTopology(topology)); err != nil {
		return err
	}
	return d.saveIdentity(operator, key)
}

func (d Deployment) saveIdentity(operator directory.Operator, key ed25519.PrivateKey) error {
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	if err := createKeyFile(d.GetIdentityKeyPath(operator), key); err != nil {
		return err
	}
	return writeFile(d.GetDescriptorPath(operator), pem.EncodeToMemory(&pem.Block{Type: formatDescriptorBlockType(operator), Bytes: publicKey}))
}

func (d Deployment) readDescriptor(operator directory.Operator) (ed25519.PublicKey, error) {
	key, err := parseFile(d.GetDescriptorPath(operator), func(data []byte) (ed25519.PublicKey, error) {
		return decodeKey[ed25519.PublicKey](data, formatDescriptorBlockType(operator), x509.ParsePKIXPublicKey)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: its operator creates it with 'hush operator init'", d.GetDescriptorPath(operator))
	}
	return key, err
}

// LoadIdentityKey reads an operator's private key, and checks it against the genesis.
func (d Deployment) LoadIdentityKey(network *directory.Network, operator directory.Operator) (ed25519.PrivateKey, error) {
	return loadIdentityKey(d.GetIdentityKeyPath(operator), network, operator)
}

func loadIdentityKey(path string, network *directory.Network, operator directory.Operator) (ed25519.PrivateKey, error) {
	key, err := parseFile(path, decodePrivateKey)
	if err == nil && !network.IdentityKey(operator).Equal(key.Public()) {
		return nil, fmt.Errorf("%s is not the identity key of %s in this network's genesis", path, directory.FormatOperator(operator))
	}
	return key, err
}

// createKeyFile fails if path exists, unless it holds key.
func createKeyFile(path string, key ed25519.PrivateKey) error {
	if existing, err := parseFile(path, decodePrivateKey); err == nil && existing.Equal(key) {
		return nil
	}
	encoded, err := encodePrivateKey(key)
	if err != nil {
		return err
	}
	return createFile(path, encoded)
}

func encodePrivateKey(key any) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded}), err
}

func decodePrivateKey(data []byte) (ed25519.PrivateKey, error) {
	return decodeKey[ed25519.PrivateKey](data, privateKeyBlockType, x509.ParsePKCS8PrivateKey)
}

func decodeKey[K any](data []byte, blockType string, parse func([]byte) (any, error)) (key K, err error) {
	if data, err = decodeText(data); err != nil {
		return key, err
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != blockType {
		return key, fmt.Errorf("expected a PEM block of type %q", blockType)
	}
	parsed, err := parse(block.Bytes)
	key, isExpectedType := parsed.(K)
	if err == nil && !isExpectedType {
		err = fmt.Errorf("key has type %T, expected Ed25519", parsed)
	}
	return key, err
}

// issueCertificate returns a node's new TLS certificate and private key, in PEM.
func issueCertificate(identityKey ed25519.PrivateKey, nodeName string) ([]byte, error) {
	certificate, err := identitytls.IssueCertificate(identityKey, nodeName)
	if err != nil {
		return nil, err
	}
	privateKey, err := encodePrivateKey(certificate.PrivateKey)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), privateKey...), err
}
