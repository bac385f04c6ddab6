package hpkebatch

import (
	"crypto/ecdh"
	"crypto/hpke"
)

func setupSendersWithLibrary(contexts []Context, recipients []*PublicKey, parameters []*Parameters) error {
	for i := range contexts {
		recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipients[i].encoding[:])
		if err != nil {
			return err
		}
		enc, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.AES128GCM(), parameters[i].info)
		if err != nil {
			return ErrLowOrderKey // No other input makes it fail.
		}
		secret, err := sender.Export(parameters[i].exporterContext, len(contexts[i].ExportedSecret))
		if err != nil {
			return err
		}
		contexts[i] = Context{Enc: [32]byte(enc), ExportedSecret: [32]byte(secret), isValid: true, librarySender: sender}
	}
	return nil
}

func sealWithLibrary(sender *hpke.Sender, sealed, plaintext []byte) {
	ciphertext, err := sender.Seal(nil, append([]byte(nil), plaintext...)) // The copy keeps plaintext from escaping to the heap.
	if err != nil {
		panic(err) // Only an export-only context fails.
	}
	copy(sealed[:len(ciphertext)], ciphertext)
}
