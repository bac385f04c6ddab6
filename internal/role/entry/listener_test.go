package entry

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/testutil"
)

func TestAnonymousConnectionCannotHoldLargeBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		listener := startPipeListener(t, s)
		config := identitytls.NewClientTLSConfig(s.env.Network.IdentityKey(directory.Entry), "")
		config.NextProtos = []string{memberlink.Protocol}

		start, conn := time.Now(), tls.Client(listener.dialFrom("192.0.2.1:1"), config)
		testutil.RequireValue(conn.Write(binary.BigEndian.AppendUint32(nil, memberlink.MaxClientFrameSize)))
		if _, _ = io.Copy(io.Discard, conn); time.Since(start) >= helloTimeout {
			t.Errorf("the replica waited %v for a frame of %d bytes before Hello", time.Since(start), memberlink.MaxClientFrameSize)
		}

		config = config.Clone()
		config.NextProtos = append(slices.Repeat([]string{strings.Repeat("a", 200)}, 200), memberlink.Protocol)
		if tls.Client(listener.dialFrom("192.0.2.1:1"), config).Handshake() == nil {
			t.Error("the replica accepted a ClientHello of 40 KB")
		}
	})
}
