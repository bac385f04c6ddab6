package memberlink

import (
	"crypto/ed25519"
	"errors"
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

// SignHello returns Hello.signature, which is valid on this connection only.
func (c *Conn) SignHello(network *directory.Network, memberKey ed25519.PrivateKey) ([]byte, error) {
	statement, err := c.encodeHelloStatement(network)
	if err != nil {
		return nil, err
	}
	return ed25519.Sign(memberKey, statement), nil
}

// VerifyHello returns the certified member key whose holder is the peer of this connection.
func (c *Conn) VerifyHello(network *directory.Network, hello *hushpb.Hello) ([32]byte, error) {
	var certificate hushpb.MemberCertificate
	if err := network.Verify(directory.Moderation, hello.GetCertificate(), &certificate); err != nil {
		return [32]byte{}, err
	}
	statement, err := c.encodeHelloStatement(network)
	if err != nil {
		return [32]byte{}, err
	}
	if len(certificate.MemberKey) != ed25519.PublicKeySize || !ed25519.Verify(certificate.MemberKey, statement, hello.Signature) {
		return [32]byte{}, errors.New("the channel binding has no valid signature of the certified member key")
	}
	return [32]byte(certificate.MemberKey), nil
}

func (c *Conn) encodeHelloStatement(network *directory.Network) ([]byte, error) {
	state := c.stream.ConnectionState()
	binding, err := state.ExportKeyingMaterial(channelBindingLabel, nil, channelBindingSize)
	return slices.Concat([]byte(labelHello), network.ID[:], binding), err
}
