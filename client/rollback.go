package client

// NoticeRollback means that the servers have lost the records that they stored after Notice.Time.
// Each author's client writes its messages again, unless they were deleted meanwhile.
const NoticeRollback NoticeKind = "rollback"
