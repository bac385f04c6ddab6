package hpkebatch

import (
	"crypto/subtle"
	"slices"

	"hushmarket.example/hush/internal/crypto/sha256batch"
)

// Parts of the inputs of LabeledExtract and LabeledExpand (RFC 9180, section 4).
// No output exceeds one hash, so HKDF-Expand is one HMAC of info || 0x01.
const (
	kemPrefix   = "HPKE-v1" + "KEM\x00\x20"
	suitePrefix = "HPKE-v1" + "HPKE\x00\x20\x00\x01\x00\x01"
	modeBase    = "\x00"
	firstBlock  = "\x01"
)

// Parameters holds what the key schedule derives from info and from the
// exporter context: the HMAC messages of its four expansions. It is immutable.
type Parameters struct {
	key, baseNonce, exporterSecret, exportedSecret []byte

	info            []byte
	exporterContext string
}

// NewParameters returns the parameters for info and exporterContext.
func NewParameters(info []byte, exporterContext string) *Parameters {
	pskIDHash := sha256batch.ComputeMAC(nil, []byte(suitePrefix+"psk_id_hash"))
	infoHash := sha256batch.ComputeMAC(nil, []byte(suitePrefix+"info_hash"), info)
	scheduleContext := slices.Concat([]byte(modeBase), pskIDHash[:], infoHash[:])
	encodeExpansion := func(label string, context []byte, length byte) []byte {
		return slices.Concat([]byte{0, length}, []byte(suitePrefix), []byte(label), context, []byte(firstBlock))
	}
	return &Parameters{
		key:            encodeExpansion("key", scheduleContext, 16),
		baseNonce:      encodeExpansion("base_nonce", scheduleContext, 12),
		exporterSecret: encodeExpansion("exp", scheduleContext, 32),
		exportedSecret: encodeExpansion("sec", []byte(exporterContext), 32),

		info:            slices.Clone(info),
		exporterContext: exporterContext,
	}
}

type scheduleInput struct {
	recipientKey *[32]byte
	parameters   *Parameters
}

// runKeySchedule completes contexts from their Enc fields. secrets holds the
// Diffie-Hellman outputs on entry, and then the output of each step in turn.
func runKeySchedule(contexts []Context, secrets [][32]byte, inputs []scheduleInput) {
	for i := range contexts {
		contexts[i].isValid = subtle.ConstantTimeCompare(secrets[i][:], zeroKeys[0][:]) == 0 // section 7.1.4
	}
	batch := sha256batch.AcquireBatch()
	defer batch.Release()
	deriveSecrets := func(addMessage func(i int)) {
		for i := range secrets {
			addMessage(i)
		}
		batch.ComputeMACs(secrets)
	}

	// ExtractAndExpand, section 4.1.
	batch.SetKeys(zeroKeys[:len(secrets)])
	deriveSecrets(func(i int) { batch.AddMessage([]byte(kemPrefix+"eae_prk"), secrets[i][:]) })
	batch.SetKeys(secrets)
	deriveSecrets(func(i int) {
		batch.AddMessage([]byte("\x00\x20"+kemPrefix+"shared_secret"), contexts[i].Enc[:], inputs[i].recipientKey[:], []byte(firstBlock))
	})

	// KeySchedule, section 5.1.
	batch.SetKeys(secrets)
	deriveSecrets(func(int) { batch.AddMessage([]byte(suitePrefix + "secret")) })
	batch.SetKeys(secrets)
	deriveSecrets(func(i int) { batch.AddMessage(inputs[i].parameters.key) })
	for i := range contexts {
		contexts[i].key = [16]byte(secrets[i][:])
	}
	deriveSecrets(func(i int) { batch.AddMessage(inputs[i].parameters.baseNonce) })
	for i := range contexts {
		contexts[i].nonce = [12]byte(secrets[i][:])
	}
	deriveSecrets(func(i int) { batch.AddMessage(inputs[i].parameters.exporterSecret) })

	// Export, section 5.3.
	batch.SetKeys(secrets)
	deriveSecrets(func(i int) { batch.AddMessage(inputs[i].parameters.exportedSecret) })
	for i := range contexts {
		contexts[i].ExportedSecret = secrets[i]
	}
}

// zeroKeys is the empty salt of every context in a chunk. It is never written.
var zeroKeys [chunkSize][32]byte
