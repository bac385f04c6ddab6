// Package daemon runs a node as an operating system process: from a configuration file, with an
// exclusive lock on its data directory, and with an admin HTTP endpoint.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/node"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// ShutdownTimeout bounds how long Run continues after its context ends.
const ShutdownTimeout = 10 * time.Second

// Options holds the settings that a supervisor adds to a node's configuration.
type Options struct {
	// PIDFile, if set, is maintained for FindProcess.
	PIDFile string
	// ClockOffsetFile, if set, is polled for the offset that WriteClockOffset stores.
	ClockOffsetFile string
	LogOutput       io.Writer
}

type daemon struct {
	config      *provision.NodeConfig
	store       *directory.Store
	node        *node.Node
	rounds      roundObserver
	certificate tls.Certificate
}

// Run serves until ctx ends. The process must exit when it returns.
func Run(ctx context.Context, config *provision.NodeConfig, options Options) error {
	files, err := config.LoadFiles()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(options.LogOutput, &slog.HandlerOptions{Level: config.LogLevel})).With("node", config.Name)
	d := &daemon{config: config, store: files.Store, certificate: files.Certificate}
	d.node, err = node.New(node.Config{
		Name: config.Name, Store: files.Store, IdentityKey: files.IdentityKey, Certificate: files.Certificate,
		DataDirectory: config.DataDirectory, ListenAddress: config.ListenAddress, PublicListenAddress: config.PublicListenAddress,
		WebSocketListenAddress: config.WebSocketListenAddress, WebSocketCertificate: config.GetWebSocketCertificate(),
		BuildRoles: d.buildRoles, Logger: logger,
		OnHandlerPanic: func(description string) {
			logger.Error("a call's handler panicked: report this bug", "panic", description)
		},
	})
	if err != nil {
		return err
	}
	dataLock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer dataLock.Close()
	_ = removeBootstrapMarker(config.DataDirectory) // The roles report a faulty disk.
	listener, err := net.Listen("tcp", config.AdminAddress)
	if err != nil {
		return fmt.Errorf("admin_address: %w", err)
	}
	admin := &http.Server{Handler: d.newAdminHandler(), ReadTimeout: adminReadTimeout, MaxHeaderBytes: maxAdminHeaderSize}
	defer admin.Close()
	go func() {
		if err := admin.Serve(connlimit.LimitListener(listener, connlimit.Limits{MaxCount: maxAdminConnectionCount})); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("admin endpoint failed", "error", err)
		}
	}()
	if options.ClockOffsetFile != "" {
		if err := followClockOffset(ctx, options.ClockOffsetFile, d.node.Clock); err != nil {
			return err
		}
	}
	if options.PIDFile != "" {
		if err := createPIDFile(options.PIDFile); err != nil {
			return err
		}
	}

	logger.Info("starting", "admin_address", config.AdminAddress, "data_dir", config.DataDirectory)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		d.node.Run(ctx)
	}()
	<-ctx.Done()
	select {
	case <-stopped:
		logger.Info("stopped")
		return nil
	case <-time.After(ShutdownTimeout):
		return fmt.Errorf("the roles did not stop within %v", ShutdownTimeout)
	}
}

func (d *daemon) buildRoles(env *role.Environment) ([]role.Role, error) {
	roles, err := server.BuildRoles(env)
	if slices.Contains(env.Topology().Control, env.NodeName) {
		roles = append(roles, d.rounds.newRole(env))
	}
	return roles, err
}
