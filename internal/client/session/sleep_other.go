//go:build !linux

package session

import "time"

func sleepUntil(dueAt instant) { time.Sleep(dueAt - readMonotonic()) }
