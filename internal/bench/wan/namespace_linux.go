package wan

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	deviceName        = "wan"
	deviceQueueLength = 1 << 14
	deviceTable       = 100
	maxDelayLineCount = 8
)

// Reexecute runs this process's command line again, in a process for which IsActive is true, and waits
// for it. The first call starts the emulator in new user and network namespaces. That process reaches
// Reexecute too, and there starts the command. An error of the command is an *exec.ExitError.
func Reexecute(ctx context.Context, config Config) error {
	if os.Getenv(stageVariable) != emulatorStage {
		return runStage(ctx, emulatorStage, syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		})
	}
	if err := startEmulator(config); err != nil {
		return fmt.Errorf("emulate network.sites, which needs access to /dev/net/tun: %w", err)
	}
	return runStage(ctx, commandStage, syscall.SysProcAttr{})
}

func runStage(ctx context.Context, stage string, attributes syscall.SysProcAttr) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // Pdeathsig follows the thread that started the process.
	defer runtime.UnlockOSThread()
	attributes.Pdeathsig = unix.SIGTERM
	command := exec.CommandContext(ctx, executable)
	command.Args, command.Env, command.SysProcAttr = os.Args, append(os.Environ(), stageVariable+"="+stage), &attributes
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) }
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the %s process of network.sites, which needs user namespaces: %w", stage, err)
	}
	return command.Wait()
}

// startEmulator configures this process's network namespace, and forwards its packets until the process exits.
func startEmulator(config Config) error {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: deviceName}, Mode: netlink.TUNTAP_MODE_TUN, NonPersist: true,
		Flags: netlink.TUNTAP_MULTI_QUEUE_DEFAULTS, Queues: min(max(runtime.NumCPU()/4, 1), maxDelayLineCount),
	}
	loopback, err := netlink.LinkByName("lo")
	if err = errors.Join(err, netlink.LinkAdd(device)); err != nil {
		return err
	}
	problems := []error{
		netlink.LinkSetMTU(device, config.MTU), netlink.LinkSetTxQLen(device, deviceQueueLength),
		netlink.LinkSetUp(loopback), netlink.LinkSetUp(device),
	}
	// The device carries loopback addresses, and returns packets whose sender is local.
	for setting, value := range map[string]string{"wan/route_localnet": "1", "wan/accept_local": "1", "wan/rp_filter": "0", "all/rp_filter": "0"} {
		problems = append(problems, os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0))
	}
	control, err := net.Listen("unix", controlAddress)
	if err := errors.Join(append(problems, err, addRoutes(config, device))...); err != nil {
		return err
	}
	emulated := newLinks(config)
	go emulated.serveControl(control)
	for _, queue := range device.Fds {
		go emulated.runDelayLine(queue)
	}
	return nil
}

// addRoutes sends the packets that processes address to a site or to the members through device. The
// rules precede the local routing table, which then delivers what the device returns.
func addRoutes(config Config, device netlink.Link) error {
	newRule := func(priority, table int, input string, source, destination *net.IPNet) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Family, rule.Priority, rule.Table, rule.IifName, rule.Src, rule.Dst = unix.AF_INET, priority, table, input, source, destination
		return rule
	}
	problems := []error{
		netlink.RuleAdd(newRule(3, unix.RT_TABLE_LOCAL, "", nil, nil)),
		netlink.RuleDel(newRule(0, unix.RT_TABLE_LOCAL, "", nil, nil)),
	}
	for site := memberSite; site < config.SiteCount; site++ {
		address := netip.AddrFrom4([4]byte{127, byte(firstSiteOctet + site)})
		subnet := &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(16, 32)}
		if !config.isLocalTrafficImpaired() {
			problems = append(problems, netlink.RuleAdd(newRule(1, unix.RT_TABLE_LOCAL, "lo", subnet, subnet)))
		}
		problems = append(problems,
			netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Table: deviceTable, Scope: netlink.SCOPE_LINK, Dst: subnet, Src: memberAddress.AsSlice()}),
			netlink.RuleAdd(newRule(2, deviceTable, "lo", nil, subnet)))
	}
	return errors.Join(problems...)
}
