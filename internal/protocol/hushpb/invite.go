package hushpb

// IsActive reports whether the invite can admit a member at nowUnixMs. x may be nil.
func (x *Invite) IsActive(nowUnixMs uint64) bool {
	return !x.GetRevoked() && nowUnixMs < x.GetExpiresUnixMs() && x.GetUseCount() < x.GetUseLimit()
}
