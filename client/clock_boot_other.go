//go:build !linux

package client

import "hushmarket.example/hush/client/internal/networktime"

func readBootClock() networktime.BootReading { return networktime.BootReading{} }
