package workload

import (
	"time"

	"hushmarket.example/hush/internal/bench/wan"
)

const bitsPerMegabit = 1e6

// Network describes the emulated links of the cluster that a run starts for itself. Without sites, there are none.
//
// Sites are named a, b and so on. RoundTrip is between sites, MemberRoundTrip from a member to any site, and
// LocalRoundTrip within a site. Outside a site, a round trip is up to Jitter longer, and LossShare of the packets are
// lost each way. NodeMegabits limits each node, each way, and SiteMegabits what one site sends to another.
type Network struct {
	Sites           int      `toml:"sites"`
	RoundTrip       Duration `toml:"round_trip"`
	MemberRoundTrip Duration `toml:"member_round_trip"`
	LocalRoundTrip  Duration `toml:"local_round_trip"`
	Jitter          Duration `toml:"jitter"`
	LossShare       float64  `toml:"loss_share"`
	NodeMegabits    float64  `toml:"node_mbit_per_second"`
	SiteMegabits    float64  `toml:"site_mbit_per_second"`
	MTU             int      `toml:"mtu"`
}

// BuildConfig returns the emulator's configuration.
func (n Network) BuildConfig() wan.Config {
	return wan.Config{
		SiteCount: n.Sites, RoundTrip: time.Duration(n.RoundTrip), MemberRoundTrip: time.Duration(n.MemberRoundTrip),
		LocalRoundTrip: time.Duration(n.LocalRoundTrip), Jitter: time.Duration(n.Jitter), LossShare: n.LossShare,
		NodeBitsPerSecond: n.NodeMegabits * bitsPerMegabit, SiteBitsPerSecond: n.SiteMegabits * bitsPerMegabit, MTU: n.MTU,
	}
}
