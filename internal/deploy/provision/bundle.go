package provision

import (
	"cmp"
	"fmt"
	"os"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/protocol/directory"
)

// WriteBundle writes all that one node needs into outputDirectory: its configuration, a new
// certificate, the public files and, only if it hosts a replica, its operator's identity key.
// It returns the path of the configuration.
func (d Deployment) WriteBundle(outputDirectory, nodeName, dataDirectory, adminAddress string) (string, error) {
	store, err := d.LoadStore()
	if err != nil {
		return "", err
	}
	topology, err := FindNodeTopology(store, nodeName)
	if err != nil {
		return "", err
	}
	identityKey, err := d.LoadIdentityKey(store.Network, topology.Operator)
	if err != nil {
		return "", err
	}
	bundle := Deployment(outputDirectory)
	config := NodeConfig{Format: fileFormat, CertificateFile: certificateFileName, Name: nodeName, NetworkDirectory: ".", DataDirectory: dataDirectory, AdminAddress: adminAddress}
	config.setListenAddresses(topology.FindNode(nodeName))
	if needsIdentityKey(topology.Topology, nodeName) {
		config.IdentityKeyFile = identityKeyFileName
	} else if keyPath := bundle.joinPath(identityKeyFileName); fileExists(keyPath) {
		return "", fmt.Errorf("node %s hosts no replica, so its bundle must not hold %s: choose another directory", nodeName, keyPath)
	}
	if err := config.validate(); err != nil {
		return "", err
	}
	if err := bundle.beginBundle(store.Network); err != nil {
		return "", err
	}
	if config.IdentityKeyFile != "" {
		if err := createKeyFile(bundle.joinPath(identityKeyFileName), identityKey); err != nil {
			return "", err
		}
	}
	if err := bundle.saveSignedTopologies(store); err != nil {
		return "", err
	}
	return bundle.joinPath(configFileName), writeNodeFiles(outputDirectory, config, identityKey)
}

func (d Deployment) saveSignedTopologies(store *directory.Store) error {
	for _, operator := range directory.Operators {
		if err := d.saveSignedTopology(store.Topology(operator)); err != nil {
			return err
		}
	}
	return nil
}

// beginBundle writes the genesis. The configuration is written last, so a bundle with only the first is interrupted.
func (d Deployment) beginBundle(network *directory.Network) error {
	err := refuseOverwrite(d.joinPath(configFileName))
	if !fileExists(d.GetGenesisPath()) {
		err = cmp.Or(err, refuseOverwrite(d.joinPath(certificateFileName)))
	}
	if err == nil {
		err = ensureFile(d.GetGenesisPath(), network.Genesis)
	}
	if err != nil {
		return err
	}
	durable.RemoveTemporaryFiles(d.joinPath(identityKeyFileName)) // The interrupted bundle may have been a replica's.
	return os.RemoveAll(d.joinPath(certificateFileName))
}
