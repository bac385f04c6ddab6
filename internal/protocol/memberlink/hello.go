package memberlink

import (
	"crypto/ed25519"
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	labelHello = "hush/v1/hello\x00"
	// The tls-exporter channel binding of RFC 9266.
	channelBindingLabel = "EXPORTER-Channel-Binding"
	channelBindingSize  = 32
)

// ProtocolVersion changes whenever clients of the previous version cannot talk to this release's servers or clients.
const ProtocolVersion = 1

// BuildHello returns a Hello that is valid on this connection only.
func (c *Conn) BuildHello(network *directory.Network, memberKey ed25519.PrivateKey, certificate *hushpb.Signed) (*hushpb.Hello, error) {
	statement, err := c.encodeHelloStatement(network)
	if err != nil {
		return nil, err
	}
	return &hushpb.Hello{ProtocolVersion: ProtocolVersion, Certificate: certificate, Signature: ed25519.Sign(memberKey, statement)}, nil
}

// CheckWelcome fails if the entry runs an earlier release. The entry is upgraded last, so only its version shows that
// moderation can verify a report of every content kind that the member may send.
func CheckWelcome(welcome *hushpb.Welcome) error {
	if welcome.GetProtocolVersion() < ProtocolVersion {
		return errServerOutdated
	}
	return nil
}

// VerifyHello returns the certified member key whose holder is the peer of this connection. Every error is a *Refusal.
func (c *Conn) VerifyHello(network *directory.Network, hello *hushpb.Hello) ([32]byte, error) {
	switch version := hello.GetProtocolVersion(); {
	case version < ProtocolVersion:
		return [32]byte{}, errClientOutdated
	case version > ProtocolVersion:
		return [32]byte{}, errServerOutdated
	}
	var certificate hushpb.MemberCertificate
	if network.Verify(directory.Moderation, hello.Certificate, &certificate) != nil || len(certificate.MemberKey) != ed25519.PublicKeySize {
		return [32]byte{}, errInvalidHello
	}
	statement, err := c.encodeHelloStatement(network)
	if err != nil || !ed25519.Verify(certificate.MemberKey, statement, hello.Signature) {
		return [32]byte{}, errInvalidHello
	}
	return [32]byte(certificate.MemberKey), nil
}

func (c *Conn) encodeHelloStatement(network *directory.Network) ([]byte, error) {
	state := c.stream.ConnectionState()
	binding, err := state.ExportKeyingMaterial(channelBindingLabel, nil, channelBindingSize)
	return slices.Concat([]byte(labelHello), network.ID[:], binding), err
}
