package channel

import "hushmarket.example/hush/onion"

const labelGuardSecret = "hush/v1/channel/guard-secret\x00"

// Guard selects the form of a channel's addresses (see onion.GuardSecret). The zero value is the ordinary form.
type Guard struct {
	IsGuarded bool
	// Commitment names the secret that a write needs. If it is zero, each mailbox's secret derives from the channel's key.
	Commitment onion.GuardCommitment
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
	value := m.deriveValue(labelAddress)
	return onion.GuardSalt(value[:])
}
