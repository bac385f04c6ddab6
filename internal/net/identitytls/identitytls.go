// Package identitytls configures TLS 1.3 with the operators' identity keys in place of the Web PKI.
//
// Each operator's identity key, pinned in the genesis, signs its nodes' certificates. A certificate
// names one node, and the name determines the operator. Certificates do not expire, so that no
// clock affects them: an operator revokes a node by removing it from the signed topology.
package identitytls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// IssueCertificate generates a TLS key for the named node, certified by its operator's identity key.
func IssueCertificate(identityKey ed25519.PrivateKey, nodeName string) (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: nodeName},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "hush operator"}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, identityKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue certificate for node %s: %w", nodeName, err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// NewClientTLSConfig returns a configuration that accepts only a node certified by identityKey.
// If nodeName is not empty, the certificate must also name that node.
func NewClientTLSConfig(identityKey ed25519.PublicKey, nodeName string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection replaces the Web PKI with the pinned key.
		VerifyConnection: func(state tls.ConnectionState) error {
			certificate := state.PeerCertificates[0]
			if nodeName != "" && certificate.Subject.CommonName != nodeName {
				return fmt.Errorf("peer is node %q, expected %q", certificate.Subject.CommonName, nodeName)
			}
			return verifyIssuer(certificate, identityKey)
		},
	}
}

// NewPublicTLSConfig returns the configuration of a listener whose clients have no certificate.
func NewPublicTLSConfig(certificate tls.Certificate) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true}
}

// NewMutualTLSConfig returns the configuration of a listener whose clients are nodes of any operator.
func NewMutualTLSConfig(network *directory.Network, certificate tls.Certificate, protocols ...string) *tls.Config {
	config := NewPublicTLSConfig(certificate)
	config.ClientAuth = tls.RequireAnyClientCert
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		operator, err := directory.ParseNodeOperator(certificate.Subject.CommonName)
		if err != nil {
			return err
		}
		return verifyIssuer(certificate, network.IdentityKey(operator))
	}
	return config
}

func verifyIssuer(certificate *x509.Certificate, identityKey ed25519.PublicKey) error {
	if !ed25519.Verify(identityKey, certificate.RawTBSCertificate, certificate.Signature) {
		return errors.New("peer certificate is not signed by the pinned operator key")
	}
	return nil
}
