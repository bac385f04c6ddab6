package channel

import (
	"cmp"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

const (
	labelGuardSecret    = "hush/v1/channel/guard-secret\x00"
	labelNextAddressKey = "hush/v1/channel/next-address-key\x00"
)

// Guard selects the form of a channel's addresses (see onion.GuardSecret). The zero value is the ordinary form.
type Guard struct {
	IsGuarded bool
	// Commitment names the secret that a write needs. If it is zero, each mailbox's secret derives from the channel's key.
	Commitment onion.GuardCommitment
	// AddressKey, unless it is zero, replaces the channel's key in the salt. It lets a reader fetch records that it cannot yet open.
	AddressKey Key `cbor:",omitzero"`
}

// DeriveNextGuard returns the guard of the channel that continues that of m under another key. It reveals no address of m.
func (m Mailbox) DeriveNextGuard() Guard {
	addressKey := cmp.Or(m.Guard.AddressKey, m.Key)
	m.Guard.AddressKey = symmetric.ComputeMAC(addressKey[:], []byte(labelNextAddressKey))
	return m.Guard
}

// DeriveAddress returns the mailbox's secret address.
func (m Mailbox) DeriveAddress() [onion.AddressSize]byte {
	switch {
	case !m.Guard.IsGuarded:
		return m.deriveValue(labelAddress)
	case m.Guard.Commitment == onion.GuardCommitment{}:
		return m.DeriveSecret().ComputeCommitment().DeriveAddress(m.DeriveSalt())
	}
	return m.Guard.Commitment.DeriveAddress(m.DeriveSalt())
}

// DeriveSecret returns the secret of a guarded mailbox without a Commitment.
func (m Mailbox) DeriveSecret() onion.GuardSecret {
	value := m.deriveValue(labelGuardSecret)
	return onion.GuardSecret(value[:])
}

// DeriveSalt returns the salt of a guarded mailbox.
func (m Mailbox) DeriveSalt() onion.GuardSalt {
	m.Key = cmp.Or(m.Guard.AddressKey, m.Key)
	value := m.deriveValue(labelAddress)
	return onion.GuardSalt(value[:])
}
