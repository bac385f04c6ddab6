package client

// maxRequestsPerMember bounds the requests that one member can store in this profile within 32 days, and so its notes,
// its conversations and its share of MaxRequestCount. Accepting one starts the count again.
const maxRequestsPerMember = 32

func buildRequestQuotaKey(memberKey [32]byte) []byte {
	return buildScopedKey(deriveIdentifier([]byte("request quota")), deriveIdentifier(memberKey[:]))
}

// takeRequestQuota reports whether an authenticated request may be stored.
func (c *Client) takeRequestQuota(request *messageRecord) bool {
	key, used := buildRequestQuotaKey(request.Author), transientValue[int]{Round: request.Round}
	if c.loadValue(key, &used); used.Value >= maxRequestsPerMember {
		return false
	}
	putTransient(c, key, used.Round, used.Value+1)
	return true
}

// hasStoredRequest reports whether the member has used any of its quota.
func (c *Client) hasStoredRequest(memberKey [32]byte) bool {
	return c.store.Get(buildRequestQuotaKey(memberKey)) != nil
}
