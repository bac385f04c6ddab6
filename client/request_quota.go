package client

import (
	"hushmarket.example/hush/client/internal/database"
)

// maxRequestsPerMember bounds the requests that one member can store in this profile within 32 days, and so its notes,
// its conversations and its share of MaxRequestCount. Accepting one starts the count again.
const maxRequestsPerMember = 32

func buildRequestQuotaKey(memberKey [32]byte) []byte {
	return buildScopedKey(deriveIdentifier([]byte("request quota")), deriveIdentifier(memberKey[:]))
}

// takeRequestQuota reports whether an authenticated request may be stored.
func (t *requestTable) takeRequestQuota(request *messageRecord) bool {
	key, used := buildRequestQuotaKey(request.Author), database.Transient[int]{Round: request.Round}
	if t.db.LoadValue(key, &used); used.Value >= maxRequestsPerMember {
		return false
	}
	database.PutTransient(&t.db, key, used.Round, used.Value+1)
	return true
}

// hasStoredRequest reports whether the member has used any of its quota.
func (t *requestTable) hasStoredRequest(memberKey [32]byte) bool {
	return t.db.HasKey(buildRequestQuotaKey(memberKey))
}

func (t *requestTable) resetRequestQuota(memberKey [32]byte) {
	t.db.Delete(buildRequestQuotaKey(memberKey))
}
