package ratchet

// CanKeepSkippedKeys reports whether the session has at most keyCount keys of unreceived messages, in at most half of
// maxIncompleteChains. If that holds after a decryption, and keyCount is below maxSkippedKeys, no key was evicted.
func (s Session) CanKeepSkippedKeys(keyCount int) bool {
	state, err := stateSerializer{}.Deserialize(s.State)
	if err != nil {
		return false
	}
	for _, receiving := range state.ReceiverChains {
		keyCount -= len(receiving.MessageKeys)
	}
	return keyCount >= 0 && len(state.ReceiverChains) <= maxIncompleteChains/2
}
