package moderation

import "testing"

func TestSerialAfterAFutureOneIsNotRepeated(t *testing.T) {
	const nowUnixMs, futureSerial = 1e12, 2e12
	serials := map[uint64]bool{}
	for range 20 {
		serial := chooseSerial(futureSerial, nowUnixMs)
		if serials[serial] = true; serial <= futureSerial {
			t.Errorf("serial %d does not follow the newest one", serial)
		}
	}
	if len(serials) < 10 {
		t.Errorf("20 restores chose %d different serials", len(serials))
	}
	if serial := chooseSerial(nowUnixMs, nowUnixMs); serial != nowUnixMs+1 {
		t.Errorf("the serial under a correct clock is %d, expected the next millisecond", serial)
	}
}
