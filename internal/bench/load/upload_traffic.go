package load

import (
	"context"
	"net/netip"
	"sync/atomic"

	"hushmarket.example/hush/internal/bench/wan"
)

// getUploadAddress returns the source of all of the slice's uploads, which follows the addresses of the opens.
func (g *Generator) getUploadAddress() netip.Addr {
	return wan.GetPhoneAddress(wan.MaxPhoneAddressCount + g.Plan.Slice.Index)
}

// buildUploadContext returns the context under which an upload's bytes are counted apart from its open's.
func (g *Generator) buildUploadContext() context.Context {
	var source atomic.Pointer[netip.Addr]
	source.Store(new(g.getUploadAddress()))
	return context.WithValue(g.lifetime, sourceAddressKey{}, &source)
}
