// Package webcli holds the commands that publish and check the web app.
package webcli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/internal/app/website"
	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/webpki"
)

const (
	maxConnectionCount = 8192
	maxHeaderSize      = 16 << 10
	readTimeout        = 30 * time.Second
	// transferTimeout lets the module arrive at 100 kbit/s.
	transferTimeout = 15 * time.Minute
)

// NewCommand returns "hush web".
func NewCommand() *cobra.Command {
	var buildDirectory string
	command := &cobra.Command{Use: "web", Short: "Serve the web app, or check a site that serves it", Example: "  hush web serve"}
	command.PersistentFlags().StringVar(&buildDirectory, "dir", "", "the output of scripts/build-web (default: web, beside this program)")
	loadSite := func() (*website.Site, error) {
		site, err := LoadSite(buildDirectory)
		if err != nil {
			return nil, fmt.Errorf("%w\npass --dir with the output of scripts/build-web", err)
		}
		return site, nil
	}
	command.AddCommand(newServeCommand(loadSite), newVerifyCommand(loadSite))
	return command
}

// LoadSite reads the output of scripts/build-web. An empty buildDirectory means the directory web beside this program.
func LoadSite(buildDirectory string) (*website.Site, error) {
	if buildDirectory == "" {
		program, err := os.Executable()
		if err != nil {
			return nil, err
		}
		buildDirectory = filepath.Join(filepath.Dir(program), "web")
	}
	site, err := website.Load(os.DirFS(buildDirectory))
	if err != nil {
		return nil, fmt.Errorf("%s holds no web app: %w", buildDirectory, err)
	}
	return site, nil
}

func newServeCommand(loadSite func() (*website.Site, error)) *cobra.Command {
	var address string
	var certificate webpki.Source
	command := &cobra.Command{
		Use:   "serve",
		Short: "Serve the web app until Ctrl-C",
		Long: "Serve the web app until Ctrl-C.\n\n" +
			"Whoever serves the app can replace its code, so no operator of the network should. Browsers keep a profile\n" +
			"under the site's address: if the host name or the port changes, members must restore their backups.",
		Example: "  hush web serve\n  hush web serve --listen :443 --certificate-file chain.pem --key-file key.pem",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			site, err := loadSite()
			if err != nil {
				return err
			}
			listener, scheme, err := listenForBrowsers(address, certificate)
			if err != nil {
				return err
			}
			command.PrintErrf("Serving build %s. Press Ctrl-C to stop.\n", site.GetDigest())
			fmt.Fprintf(command.OutOrStdout(), "%s://%s/\n", scheme, listener.Addr())
			return ServeSite(command.Context(), listener, site)
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7480", "host:port to bind; one outside loopback needs a certificate")
	command.Flags().StringVar(&certificate.CertificateFile, "certificate-file", "", "PEM certificate chain, which is read again when it changes")
	command.Flags().StringVar(&certificate.KeyFile, "key-file", "", "PEM private key")
	command.MarkFlagsRequiredTogether("certificate-file", "key-file")
	return command
}

func listenForBrowsers(address string, certificate webpki.Source) (listener net.Listener, scheme string, err error) {
	var config *tls.Config
	if certificate != (webpki.Source{}) {
		if config, err = certificate.NewTLSConfig(""); err != nil {
			return nil, "", err
		}
	} else if host, _, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, "", fmt.Errorf("--listen is %q, and browsers run the app only from HTTPS or loopback: pass --certificate-file", address)
	}
	if listener, err = net.Listen("tcp", address); err != nil {
		return nil, "", fmt.Errorf("%w: choose another address with --listen", err)
	}
	listener = connlimit.LimitListener(listener, connlimit.Limits{MaxCount: min(maxConnectionCount, connlimit.GetDescriptorLimit()/2)})
	if config == nil {
		return listener, "http", nil
	}
	return tls.NewListener(listener, config), "https", nil
}

// ServeSite serves site on listener until ctx ends.
func ServeSite(ctx context.Context, listener net.Listener, site *website.Site) error {
	server := &http.Server{
		Handler: site, ReadTimeout: readTimeout, WriteTimeout: transferTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: log.New(io.Discard, "", 0), // Its lines hold members' addresses.
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func newVerifyCommand(loadSite func() (*website.Site, error)) *cobra.Command {
	return &cobra.Command{
		Use:   "verify URL",
		Short: "Check that a site serves this release's web app",
		Long: "Check that a site serves this release's files and security headers.\n\n" +
			"It shows what the site sends to this computer now. A dishonest site can send something else to one member.",
		Example: "  hush web verify https://app.example.org",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			root, err := url.Parse(strings.TrimSpace(arguments[0]))
			if err != nil || root.Scheme != "https" && root.Scheme != "http" || strings.Trim(root.Path, "/") != "" {
				return fmt.Errorf("the URL is %q, expected https://HOST without a path", arguments[0])
			}
			site, err := loadSite()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), transferTimeout)
			defer cancel()
			differences, err := site.ListDifferences(ctx, root)
			if err != nil {
				return err
			} else if len(differences) > 0 {
				return fmt.Errorf("the site differs from build %s:\n%s", site.GetDigest(), strings.Join(differences, "\n"))
			}
			fmt.Fprintf(command.OutOrStdout(), "The site serves build %s.\n", site.GetDigest())
			return nil
		},
	}
}
