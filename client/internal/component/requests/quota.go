package requests

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// MaxRequestsPerMember bounds the requests that one member can store in this profile within 32 days, and so its notes,
// its conversations and its share of MaxRequestCount. Accepting one starts the count again.
const MaxRequestsPerMember = 32

func buildRequestQuotaKey(memberKey [32]byte) []byte {
	return schema.BuildScopedKey(schema.DeriveID([]byte("request quota")), schema.DeriveID(memberKey[:]))
}

// TakeRequestQuota reports whether an authenticated request may be stored.
func (t *Table) TakeRequestQuota(request *schema.Message) bool {
	key, used := buildRequestQuotaKey(request.Author), database.Transient[int]{Round: request.Round}
	t.DB.LoadValue(key, &used)
	if used.Value >= MaxRequestsPerMember {
		return false
	}
	database.PutTransient(&t.DB, key, used.Round, used.Value+1)
	return true
}

// HasStoredRequest reports whether the member has used any of its quota.
func (t *Table) HasStoredRequest(memberKey [32]byte) bool {
	return t.DB.HasKey(buildRequestQuotaKey(memberKey))
}

func (t *Table) ResetRequestQuota(memberKey [32]byte) {
	t.DB.Delete(buildRequestQuotaKey(memberKey))
}
