package provision

import (
	"cmp"
	"crypto/ed25519"
	"io/fs"
	"net"
	"os"
	"path"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// TestNetwork describes a network whose operators share one deployment directory. Whoever holds
// that directory holds every key, so such a network gives its members no privacy.
type TestNetwork struct {
	Shape
	// Parameters defaults to the production parameters.
	Parameters *hushpb.Parameters
	// Allocate defaults to AllocateLoopback.
	Allocate Allocator
	// ExposeAdmin binds each admin endpoint to its host's address instead of loopback.
	ExposeAdmin bool
	EnablePprof bool
}

func (n TestNetwork) allocateAddress(node *hushpb.Node) (string, error) {
	if n.Allocate == nil {
		return AllocateLoopback(node)
	}
	return n.Allocate(node)
}

// GetNodeConfigPath returns the path of a test network's node.toml.
func (d Deployment) GetNodeConfigPath(nodeName string) string {
	return d.joinPath("nodes", nodeName, configFileName)
}

// ListConfiguredNodes returns the operator's nodes that have a configuration from AddTestNodes.
func (d Deployment) ListConfiguredNodes(operator directory.Operator) (nodeNames []string, _ error) {
	configPaths, err := fs.Glob(os.DirFS(d.joinPath("nodes")), path.Join(directory.FormatOperator(operator)+"-*", configFileName))
	for _, configPath := range configPaths {
		nodeNames = append(nodeNames, path.Dir(configPath))
	}
	return nodeNames, err
}

// CreateTestNetwork takes the steps of every operator. It writes nothing if options is invalid.
func (d Deployment) CreateTestNetwork(options TestNetwork) error {
	parameters := cmp.Or(options.Parameters, directory.NewDefaultParameters())
	placeholderKeys := slices.Repeat([]ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, len(directory.Operators))
	if _, err := directory.NewNetwork(time.Now(), placeholderKeys, parameters); err != nil {
		return err
	}
	if err := options.Validate(); err != nil {
		return err
	}
	var topologies []*hushpb.Topology
	for _, operator := range directory.Operators {
		topology := options.BuildTopology(operator)
		if err := AssignAddresses(topology, options.allocateAddress); err != nil {
			return err
		}
		topologies = append(topologies, topology)
	}
	for _, topology := range topologies {
		if err := d.InitializeOperator(topology); err != nil {
			return err
		}
	}
	network, err := d.CreateGenesis(parameters)
	if err != nil {
		return err
	}
	for _, topology := range topologies {
		if _, err := d.SignTopology(network, topology.Operator, nil); err != nil {
			return err
		}
		if err := d.AddTestNodes(network, topology, options); err != nil {
			return err
		}
	}
	return nil
}

// AddTestNodes writes the configuration and certificate of each node of topology that has none.
// It gives the identity key to each existing node that now needs it.
func (d Deployment) AddTestNodes(network *directory.Network, topology *hushpb.Topology, options TestNetwork) error {
	identityKey, err := d.LoadIdentityKey(network, topology.Operator)
	if err != nil {
		return err
	}
	const root = "../.."
	identityKeyFile := path.Join(root, directory.FormatOperator(topology.Operator), identityKeyFileName)
	for _, node := range topology.Nodes {
		if _, err := os.Stat(d.GetNodeConfigPath(node.Name)); err == nil {
			if needsIdentityKey(topology, node.Name) {
				err = addIdentityKeyFile(d.GetNodeConfigPath(node.Name), identityKeyFile)
			}
			if err != nil {
				return err
			}
			continue
		}
		if err := os.RemoveAll(d.joinPath("nodes", node.Name, certificateFileName)); err != nil { // An interrupted call leaves it.
			return err
		}
		config := NodeConfig{Name: node.Name, NetworkDirectory: root, DataDirectory: path.Join(root, "data", node.Name), EnablePprof: options.EnablePprof}
		if needsIdentityKey(topology, node.Name) {
			config.IdentityKeyFile = identityKeyFile
		}
		if config.AdminAddress, err = options.allocateAddress(node); err != nil {
			return err
		}
		if host, port, _ := net.SplitHostPort(config.AdminAddress); !options.ExposeAdmin && !IsLoopback(host) {
			config.AdminAddress = net.JoinHostPort("127.0.0.1", port)
		}
		config.AdminAddress = chooseListenAddress(config.AdminAddress)
		config.setListenAddresses(node)
		if err := writeNodeFiles(d.joinPath("nodes", node.Name), config, identityKey); err != nil {
			return err
		}
	}
	return nil
}

// addIdentityKeyFile sets identity_key_file in the node.toml at configPath, unless it is set.
func addIdentityKeyFile(configPath, identityKeyFile string) error {
	config, err := parseFile(configPath, parseNodeConfig)
	if err != nil || config.IdentityKeyFile != "" {
		return err
	}
	config.IdentityKeyFile = identityKeyFile
	encoded, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return writeFile(configPath, encoded)
}
