package impairment

import "errors"

func setDiskFull(isFull bool) error {
	if isFull {
		return errors.ErrUnsupported
	}
	return nil
}
