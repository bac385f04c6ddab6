package provision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/webpki"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// DefaultAdminAddress is where a node serves metrics, health and status unless configured otherwise.
const DefaultAdminAddress = "127.0.0.1:7402"

const (
	configFileName      = "node.toml"
	certificateFileName = "tls.pem"
)

// NodeConfig is node.toml. In the file, relative paths start at the file's directory.
type NodeConfig struct {
	Format              int        `toml:"format"`
	Name                string     `toml:"name" comment:"The signed topology gives this node's roles and addresses."`
	NetworkDirectory    string     `toml:"network_dir" comment:"Holds public/, with the genesis and the topologies. Relative paths start at this file."`
	CertificateFile     string     `toml:"certificate_file" comment:"This node's TLS certificate and private key."`
	IdentityKeyFile     string     `toml:"identity_key_file,omitempty" comment:"The operator's private key. A node that only mixes does not need it."`
	DataDirectory       string     `toml:"data_dir" comment:"All mutable state."`
	AdminAddress        string     `toml:"admin_address" comment:"Metrics, health and status, over HTTP without authentication."`
	EnablePprof         bool       `toml:"pprof" comment:"Serve /debug/pprof/ on admin_address."`
	LogLevel            slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	ListenAddress       string     `toml:"listen_address" comment:"Addresses to bind, such as ':7400'. Empty means the address in the topology, and ':' its port on all interfaces."`
	PublicListenAddress string     `toml:"public_listen_address"`

	// These apply to an entry node whose topology gives it a websocket_url.
	WebSocketListenAddress   string `toml:"websocket_listen_address,omitempty"`
	WebSocketCertificateFile string `toml:"websocket_certificate_file,omitempty"`
	WebSocketKeyFile         string `toml:"websocket_key_file,omitempty"`
	ACMEDirectoryURL         string `toml:"acme_directory_url,omitempty"`
}

// GetWebSocketCertificate returns where the node gets the certificate for browsers.
func (c *NodeConfig) GetWebSocketCertificate() webpki.Source {
	return webpki.Source{CertificateFile: c.WebSocketCertificateFile, KeyFile: c.WebSocketKeyFile, ACMEDirectoryURL: c.ACMEDirectoryURL}
}

func parseNodeConfig(data []byte) (*NodeConfig, error) {
	config := &NodeConfig{AdminAddress: DefaultAdminAddress}
	if err := DecodeTOML(data, config); err != nil {
		return nil, err
	}
	return config, config.validate()
}

func (c *NodeConfig) validate() error {
	type setting struct{ key, value string }
	problems := []error{validateFormat(c.Format), validateAddress("admin_address", c.AdminAddress, false)}
	for _, required := range []setting{
		{"name", c.Name}, {"network_dir", c.NetworkDirectory}, {"certificate_file", c.CertificateFile}, {"data_dir", c.DataDirectory},
	} {
		if required.value == "" {
			problems = append(problems, fmt.Errorf("key %q is required", required.key))
		}
	}
	for _, optional := range []setting{
		{"listen_address", c.ListenAddress}, {"public_listen_address", c.PublicListenAddress},
		{"websocket_listen_address", c.WebSocketListenAddress},
	} {
		if _, port, err := net.SplitHostPort(optional.value); optional.value != "" && (err != nil || port != "") {
			problems = append(problems, validateAddress(optional.key, optional.value, false))
		}
	}
	return errors.Join(problems...)
}

// LoadNodeConfig reads a node.toml and resolves its relative paths.
func LoadNodeConfig(path string) (*NodeConfig, error) {
	config, err := parseFile(path, parseNodeConfig)
	if err != nil {
		return nil, err
	}
	for _, field := range []*string{
		&config.NetworkDirectory, &config.CertificateFile, &config.IdentityKeyFile, &config.DataDirectory,
		&config.WebSocketCertificateFile, &config.WebSocketKeyFile,
	} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

// writeNodeFiles creates node.toml and a new certificate in outputDirectory.
func writeNodeFiles(outputDirectory string, config NodeConfig, identityKey ed25519.PrivateKey) error {
	config.Format, config.CertificateFile = fileFormat, certificateFileName
	if err := config.validate(); err != nil {
		return err
	}
	encoded, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	certificate, err := issueCertificate(identityKey, config.Name)
	if err != nil {
		return err
	}
	if err := createFile(filepath.Join(outputDirectory, certificateFileName), certificate); err != nil {
		return err
	}
	return createFile(filepath.Join(outputDirectory, configFileName), encoded)
}

// FindNodeTopology returns the topology that lists the named node.
func FindNodeTopology(store *directory.Store, nodeName string) (*directory.Topology, error) {
	operator, err := directory.ParseNodeOperator(nodeName)
	if err != nil {
		return nil, fmt.Errorf("node %q: %w", nodeName, err)
	}
	topology := store.Topology(operator)
	if topology.FindNode(nodeName) == nil {
		return nil, fmt.Errorf("node %q is not in version %d of the signed topology of %s", nodeName, topology.Version, directory.FormatOperator(operator))
	}
	return topology, nil
}

func needsIdentityKey(topology *hushpb.Topology, nodeName string) bool {
	return slices.Contains(topology.Control, nodeName) || hostsShard(topology, nodeName)
}

// NodeFiles is the content of the files that a NodeConfig names.
type NodeFiles struct {
	Store *directory.Store
	// Topology is the one that lists the node.
	Topology    *directory.Topology
	Certificate tls.Certificate
	// IdentityKey is nil if the configuration names none.
	IdentityKey ed25519.PrivateKey
}

// LoadFiles reads the files that c names, and checks that they belong to this node and to one network.
func (c *NodeConfig) LoadFiles() (files NodeFiles, err error) {
	if files.Store, err = Deployment(c.NetworkDirectory).LoadStore(); err != nil {
		return files, fmt.Errorf("network_dir: %w", err)
	}
	if files.Topology, err = FindNodeTopology(files.Store, c.Name); err != nil {
		return files, err
	}
	network, operator := files.Store.Network, files.Topology.Operator
	files.Certificate, err = parseFile(c.CertificateFile, func(data []byte) (tls.Certificate, error) {
		text, err := decodeText(data)
		if err != nil {
			return tls.Certificate{}, err
		}
		certificate, err := tls.X509KeyPair(text, text)
		if err != nil {
			return certificate, err
		}
		peer := identitytls.NewClientTLSConfig(network.IdentityKey(operator), c.Name)
		return certificate, peer.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}})
	})
	if err != nil {
		return files, fmt.Errorf("certificate_file: %w", err)
	}
	if c.IdentityKeyFile != "" {
		if files.IdentityKey, err = loadIdentityKey(c.IdentityKeyFile, network, operator); err != nil {
			return files, fmt.Errorf("identity_key_file: %w", err)
		}
	}
	if source := c.GetWebSocketCertificate(); source != (webpki.Source{}) {
		if _, err := source.NewTLSConfig(""); err != nil {
			return files, fmt.Errorf("websocket_certificate_file, websocket_key_file and acme_directory_url: %w", err)
		}
	}
	return files, c.ValidateRoles(files.Topology)
}

// ValidateRoles checks that the configuration has what the node's roles in topology need.
func (c *NodeConfig) ValidateRoles(topology *directory.Topology) error {
	if c.IdentityKeyFile == "" && needsIdentityKey(topology.Topology, c.Name) {
		return fmt.Errorf("identity_key_file is required, because node %s hosts a replica", c.Name)
	}
	return nil
}

// setListenAddresses names no port, so that the node follows a change in the topology.
func (c *NodeConfig) setListenAddresses(node *hushpb.Node) {
	if chooseListenAddress(node.Address) != node.Address {
		c.ListenAddress = ":"
	}
	if publicAddress := cmp.Or(node.PublicAddress, node.Address); chooseListenAddress(publicAddress) != publicAddress {
		c.PublicListenAddress = ":"
	}
}

// chooseListenAddress replaces a host name by all interfaces, because a machine often resolves its
// own name to a loopback address. It keeps an IP address.
func chooseListenAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "localhost" || net.ParseIP(host) != nil {
		return address
	}
	return ":" + port
}
