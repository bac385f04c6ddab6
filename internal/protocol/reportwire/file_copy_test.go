package reportwire

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

func TestCopySeedFollowsItsSpecification(t *testing.T) {
	secret := NewSecret().DeriveAnswerSecret()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte("hush/v1/report-file-copy\x00"))
	if seed := secret.DeriveCopySeed(); !hmac.Equal(seed[:], mac.Sum(nil)) {
		t.Errorf("seed is %x, expected %x", seed, mac.Sum(nil))
	}
}
