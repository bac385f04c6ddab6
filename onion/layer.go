package onion

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"slices"
)

// Domain-separation labels. They carry the format version, which therefore
// costs no bytes on the wire.
const (
	labelLayer    = "hush/v1/onion-layer\x00"
	labelReplyKey = "hush/v1/reply-key\x00"
	labelReply    = "hush/v1/reply\x00"
	labelFiller   = "hush/v1/reply-filler\x00"
)

// The HPKE cipher suite of every layer.
var (
	layerKEM  = hpke.DHKEM(ecdh.X25519())
	layerKDF  = hpke.HKDFSHA256()
	layerAEAD = hpke.AES128GCM()
)

// encodeLayerInfo returns the HPKE info parameter of a layer.
func encodeLayerInfo(network [32]byte, position int, round uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte(labelLayer), network[:], []byte{byte(position)}), round)
}

// sealLayer encrypts layer in place. On entry, layer holds the plaintext
// between EncSize leading and gcmTagSize trailing bytes.
func sealLayer(publicKey [32]byte, info, layer []byte) (ReplyKey, error) {
	recipientKey, err := layerKEM.NewPublicKey(publicKey[:])
	if err != nil {
		return ReplyKey{}, err
	}
	enc, sender, err := hpke.NewSender(recipientKey, layerKDF, layerAEAD, info)
	if err != nil {
		return ReplyKey{}, err
	}
	ciphertext, err := sender.Seal(nil, layer[EncSize:len(layer)-gcmTagSize])
	if err != nil {
		return ReplyKey{}, err
	}
	replyKey, err := sender.Export(labelReplyKey, ReplyKeySize)
	if err != nil {
		return ReplyKey{}, err
	}
	copy(layer, enc)
	copy(layer[EncSize:], ciphertext)
	return ReplyKey(replyKey), nil
}

// openLayer authenticates and decrypts layer, without modifying it.
func openLayer(privateKey hpke.PrivateKey, info, layer []byte) ([]byte, ReplyKey, error) {
	recipient, err := hpke.NewRecipient(layer[:EncSize], privateKey, layerKDF, layerAEAD, info)
	if err != nil {
		return nil, ReplyKey{}, err
	}
	plaintext, err := recipient.Open(nil, layer[EncSize:])
	if err != nil {
		return nil, ReplyKey{}, err
	}
	replyKey, err := recipient.Export(labelReplyKey, ReplyKeySize)
	if err != nil {
		return nil, ReplyKey{}, err
	}
	return plaintext, ReplyKey(replyKey), nil
}
