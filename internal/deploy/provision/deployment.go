// Package provision reads and writes the files from which nodes start: keys, the genesis,
// topologies and node configurations. It opens no connection and touches no data directory.
//
// A deployment directory has this layout. An operator's holds only that operator's subdirectory,
// and a test network's holds all seven. No file names an absolute path, so it can be moved.
//
//	public/OPERATOR.identity   public identity key; operators exchange public/ and nothing else
//	public/genesis             the network's definition
//	public/OPERATOR.topology   signed topology
//	OPERATOR/identity.key      private identity key
//	OPERATOR/topology.toml     editable source of the signed topology
//	OPERATOR/*.topolog*        the signed topologies that the source is based on, that the network has, and that it lacks
//	bundles/NAME/              what SetUp has written for one node
//	nodes/NAME/                a test network's node.toml and tls.pem
package provision

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	publicDirectoryName = "public"
	identityKeyFileName = "identity.key"
)

// Deployment is the path of a deployment directory.
type Deployment string

func (d Deployment) joinPath(elements ...string) string {
	return filepath.Join(append([]string{string(d)}, elements...)...)
}

// GetGenesisPath returns the path of the encoded genesis.
func (d Deployment) GetGenesisPath() string { return d.joinPath(publicDirectoryName, "genesis") }

// GetDescriptorPath returns the path of an operator's public identity key.
func (d Deployment) GetDescriptorPath(operator directory.Operator) string {
	return d.joinPath(publicDirectoryName, directory.FormatOperator(operator)+".identity")
}

// GetSignedTopologyPath returns the path of an operator's signed topology.
func (d Deployment) GetSignedTopologyPath(operator directory.Operator) string {
	return d.joinPath(publicDirectoryName, directory.FormatOperator(operator)+".topology")
}

// GetIdentityKeyPath returns the path of an operator's private identity key.
func (d Deployment) GetIdentityKeyPath(operator directory.Operator) string {
	return d.joinPath(directory.FormatOperator(operator), identityKeyFileName)
}

// GetTopologyPath returns the path of an operator's editable topology.
func (d Deployment) GetTopologyPath(operator directory.Operator) string {
	return d.joinPath(directory.FormatOperator(operator), "topology.toml")
}

// CreateGenesis defines a network that starts now, from the seven descriptors. It needs no private key.
func (d Deployment) CreateGenesis(parameters *hushpb.Parameters) (*directory.Network, error) {
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		publicKey, err := d.readDescriptor(operator)
		if err != nil {
			return nil, err
		}
		publicKeys = append(publicKeys, publicKey)
	}
	network, err := directory.NewNetwork(time.Now(), publicKeys, parameters)
	if err != nil {
		return nil, err
	}
	return network, createFile(d.GetGenesisPath(), network.Genesis)
}

// verifyGenesis checks that whoever assembled the genesis replaced no operator's key. An operator
// does so before it signs its first topology, whose signature covers the network ID.
func (d Deployment) verifyGenesis(network *directory.Network) error {
	for _, operator := range directory.Operators {
		publicKey, err := d.readDescriptor(operator)
		if err != nil {
			return err
		}
		if !publicKey.Equal(network.IdentityKey(operator)) {
			return fmt.Errorf("%s does not hold the key in %s: do not use this genesis", d.GetGenesisPath(), d.GetDescriptorPath(operator))
		}
	}
	return nil
}

// LoadNetwork reads the genesis. If there is none, the error wraps fs.ErrNotExist.
func (d Deployment) LoadNetwork() (*directory.Network, error) {
	return parseFile(d.GetGenesisPath(), directory.ParseNetwork)
}

// LoadStore reads the genesis and the signed topology of every operator.
func (d Deployment) LoadStore() (*directory.Store, error) {
	network, err := d.LoadNetwork()
	if err != nil {
		return nil, err
	}
	documents := new(hushpb.PublicState)
	for _, operator := range directory.Operators {
		topology, err := d.loadSignedTopology(network, operator)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is missing: its operator creates it with 'hush operator sign'", d.GetSignedTopologyPath(operator))
		} else if err != nil {
			return nil, err
		}
		documents.Topologies = append(documents.Topologies, topology.Signed)
	}
	store := directory.NewStore(network)
	return store, store.Merge(documents)
}

// parseFile reads path and parses its content. Every error names path.
func parseFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// writeFile atomically replaces path with a file that only its owner can read, and creates its directory.
func writeFile(path string, data []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, data)
}

// createFile durably writes a file that only its owner can read. If path exists, the error wraps fs.ErrExist.
func createFile(path string, data []byte) error {
	if err := refuseOverwrite(path); err != nil {
		return err
	}
	durable.RemoveTemporaryFiles(path) // They can hold a key.
	return writeFile(path, data)
}

// ensureFile is createFile that also succeeds if path holds data.
func ensureFile(path string, data []byte) error {
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, data) {
		return nil
	}
	return createFile(path, data)
}

func refuseOverwrite(path string) error {
	if fileExists(path) {
		return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
	}
	return nil
}

func fileExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
