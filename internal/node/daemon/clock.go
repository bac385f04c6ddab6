package daemon

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/node/clock"
)

const clockOffsetPollInterval = 200 * time.Millisecond

// WriteClockOffset shifts the wall clock of the node whose Options.ClockOffsetFile is path.
func WriteClockOffset(path string, offset time.Duration) error {
	return durable.WriteFile(path, []byte(offset.String()+"\n"))
}

// ReadClockOffset returns the offset stored in path, or 0 if there is no such file.
func ReadClockOffset(path string) (time.Duration, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return time.ParseDuration(strings.TrimSpace(string(content)))
}

// followClockOffset applies the offset in path before it returns, and each later one until ctx ends.
func followClockOffset(ctx context.Context, path string, target *clock.Clock) error {
	applyOffset := func() error {
		offset, err := ReadClockOffset(path)
		if err == nil {
			target.SetWallOffset(offset)
		}
		return err
	}
	go func() {
		for notify.WaitForTick(ctx, clockOffsetPollInterval) == nil {
			_ = applyOffset() // The previous offset stays in effect.
		}
	}()
	return applyOffset()
}
