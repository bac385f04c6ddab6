package store

// GetFileID is empty, because a member cannot copy a browser's files.
func GetFileID(string) string { return "" }
