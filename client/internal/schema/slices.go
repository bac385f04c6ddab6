package schema

// AppendBounded appends value, and drops the oldest values beyond maxCount.
func AppendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(len(values)+1-maxCount, 0):], value)
}
