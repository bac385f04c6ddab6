package provision

// Setting up is a function of the files in the deployment. Each step writes its last file atomically, and is skipped once that
// file exists, so a call can be killed and repeated, and the other operators' files can arrive in any order.

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	bundlesDirectoryName = "bundles"
	// backupMarkerName outlasts the backup, which its operator moves offline.
	backupMarkerName = "backed-up"
)

// SetupProgress is the state of a deployment after SetUp. All strings are paths.
type SetupProgress struct {
	// Network is nil until the operator has signed its topologies.
	Network *directory.Network
	// Backups holds those that are still in the deployment.
	Backups []string
	// Outgoing holds the public files that the operator has written.
	Outgoing []string
	// Missing holds the other operators' files that the next step needs.
	Missing []string
	// Bundles has one for each node, once nothing is missing.
	Bundles []string
}

// SetUp takes every step for which the other operators' files have arrived: identity keys and their backups, the genesis if
// setup is moderation's, signed topologies, and bundles. It calls readPassphrase only for a backup that it has not completed.
func (d Deployment) SetUp(setup *Setup, readPassphrase func() (string, error)) (progress SetupProgress, err error) {
	for _, group := range setup.groups {
		operator := group.topology.Operator
		if err := d.ensureIdentity(operator); err != nil {
			return progress, err
		}
		backupPath := d.joinPath(directory.FormatOperator(operator) + "-identity.age")
		if err := d.ensureIdentityBackup(operator, backupPath, readPassphrase); err != nil {
			return progress, err
		}
		if fileExists(backupPath) {
			progress.Backups = append(progress.Backups, backupPath)
		}
		progress.Outgoing = append(progress.Outgoing, d.GetDescriptorPath(operator))
	}

	// Moderation goes last, and so needs one call fewer, which leaves one for the backup of its opening keys.
	isAuthor := setup.groups[0].topology.Operator == directory.Moderation
	if progress.Missing = listMissingFiles(d.GetDescriptorPath); !isAuthor && !fileExists(d.GetGenesisPath()) {
		progress.Missing = append(progress.Missing, d.GetGenesisPath())
	}
	if len(progress.Missing) > 0 {
		return progress, nil
	}
	if progress.Network, err = d.ensureGenesis(setup.parameters); err != nil {
		return progress, err
	}
	if isAuthor {
		progress.Outgoing = append(progress.Outgoing, d.GetGenesisPath())
	}
	for _, group := range setup.groups {
		if err := d.ensureSignedTopology(progress.Network, group.topology); err != nil {
			return progress, err
		}
		progress.Outgoing = append(progress.Outgoing, d.GetSignedTopologyPath(group.topology.Operator))
	}

	if progress.Missing = listMissingFiles(d.GetSignedTopologyPath); len(progress.Missing) == 0 {
		progress.Bundles, err = d.ensureBundles(setup.groups)
	}
	return progress, err
}

func listMissingFiles(getPath func(directory.Operator) string) (paths []string) {
	for _, operator := range directory.Operators {
		paths = append(paths, getPath(operator))
	}
	return slices.DeleteFunc(paths, fileExists)
}

func (d Deployment) ensureIdentity(operator directory.Operator) error {
	key, err := parseFile(d.GetIdentityKeyPath(operator), decodePrivateKey)
	if errors.Is(err, fs.ErrNotExist) {
		if fileExists(d.GetDescriptorPath(operator)) || fileExists(d.GetGenesisPath()) {
			return fmt.Errorf("%s is missing, and %s already names a key for %s\ncheck that the group is yours, or run 'hush operator restore'",
				d.GetIdentityKeyPath(operator), d.joinPath(publicDirectoryName), directory.FormatOperator(operator))
		}
		_, key, err = ed25519.GenerateKey(nil)
	}
	if err != nil {
		return err
	}
	return d.saveIdentity(operator, key)
}

func (d Deployment) ensureIdentityBackup(operator directory.Operator, path string, readPassphrase func() (string, error)) error {
	markerPath := d.joinPath(directory.FormatOperator(operator), backupMarkerName)
	if fileExists(markerPath) {
		return nil
	}
	secret, err := d.ExportIdentity(operator)
	if err != nil {
		return err
	}
	passphrase, err := readPassphrase()
	if err != nil {
		return err
	}
	if err = WriteBackup(path, secret, passphrase); errors.Is(err, fs.ErrExist) {
		if saved, _ := ReadBackup(path, passphrase); !bytes.Equal(saved, secret) {
			return fmt.Errorf("%s has another passphrase or another key: move it elsewhere, or enter its passphrase", path)
		}
	} else if err != nil {
		return err
	}
	return writeFile(markerPath, nil)
}

// ensureGenesis creates the genesis if there is none, and fails unless it has the seven descriptors' keys and parameters.
func (d Deployment) ensureGenesis(parameters *hushpb.Parameters) (*directory.Network, error) {
	network, err := d.LoadNetwork()
	if errors.Is(err, fs.ErrNotExist) {
		network, err = d.CreateGenesis(parameters)
	}
	if err != nil {
		return nil, err
	}
	if !proto.Equal(network.Parameters, parameters) {
		return nil, fmt.Errorf("%s has the parameters {%v}, and the setup file {%v}\nthey can never change: to accept them, put them into [parameters]",
			d.GetGenesisPath(), network.Parameters, parameters)
	}
	return network, d.verifyGenesis(network)
}

// ensureSignedTopology signs topology as version 1. A later version, which only "hush operator sign" or "publish" makes, stays.
func (d Deployment) ensureSignedTopology(network *directory.Network, topology *hushpb.Topology) error {
	path := d.GetTopologyPath(topology.Operator)
	signed, err := d.loadSignedTopology(network, topology.Operator)
	if err == nil && signed.Version == 1 && !proto.Equal(signed.Topology, topology) {
		return fmt.Errorf("the setup file differs from the topology that it has signed\nmake the change in %s, and run 'hush operator sign'", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	encoded, err := encodeTopology(topology)
	if err != nil {
		return err
	}
	if err := ensureFile(path, encoded); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s differs from the setup file: delete it, or sign it with 'hush operator sign'", path)
	} else if err != nil {
		return err
	}
	_, err = d.SignTopology(network, topology.Operator, nil)
	return err
}

// ensureBundles gives a complete bundle only the current topologies, because its operator may have edited its configuration.
func (d Deployment) ensureBundles(groups []setupGroup) (paths []string, _ error) {
	store, err := d.LoadStore()
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		for _, node := range store.Topology(group.topology.Operator).Nodes {
			path := d.joinPath(bundlesDirectoryName, node.Name)
			if !fileExists(filepath.Join(path, configFileName)) {
				_, err = d.WriteBundle(path, node.Name, group.dataDirectory, group.adminAddress)
			} else {
				err = Deployment(path).saveSignedTopologies(store)
			}
			if err != nil {
				return nil, err
			}
			paths = append(paths, path)
		}
	}
	return paths, nil
}
