// Package webpki supplies the certificates that browsers accept, from files or by ACME.
package webpki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/time/rate"
)

// reloadInterval is how long a renewed certificate file may stay unused.
const reloadInterval = time.Minute

// Source names either two PEM files or an ACME service.
type Source struct {
	CertificateFile, KeyFile string
	// ACMEDirectoryURL has no default, because its use accepts the service's terms.
	// The service connects to port 443 of the host, for the challenge tls-alpn-01.
	ACMEDirectoryURL string
	// CacheDirectory keeps the ACME account's key and its certificates.
	CacheDirectory string
	// Logger, if not nil, receives at most one error per reloadInterval about a certificate that cannot be obtained or renewed.
	Logger *slog.Logger
}

// NewTLSConfig returns the configuration of an HTTP/1.1 server for hostName.
func (s Source) NewTLSConfig(hostName string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1"}}
	config.SessionTicketsDisabled = true // A ticket would link a member's connections.
	limiter := &rate.Sometimes{Interval: reloadInterval}
	logError := func(err error) {
		if s.Logger != nil {
			limiter.Do(func() { s.Logger.Error("cannot get the certificate for browsers", "host_name", hostName, "error", err) })
		}
	}
	switch hasFiles := s.CertificateFile != "" && s.KeyFile != ""; {
	case hasFiles && s.ACMEDirectoryURL == "":
		files := &certificateFiles{source: s, logError: logError}
		config.GetCertificate = files.getCertificate
		if _, err := files.getCertificate(nil); err != nil {
			return nil, err
		}
	case s.CertificateFile == "" && s.KeyFile == "" && s.ACMEDirectoryURL != "":
		manager := &autocert.Manager{
			Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(hostName),
			Cache: autocert.DirCache(s.CacheDirectory), Client: &acme.Client{DirectoryURL: s.ACMEDirectoryURL},
		}
		config.NextProtos = append(config.NextProtos, acme.ALPNProto)
		config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificate, err := manager.GetCertificate(hello)
			// Any peer can cause the error for another name, or for a challenge that is not pending.
			if err != nil && strings.EqualFold(hello.ServerName, hostName) && !slices.Contains(hello.SupportedProtos, acme.ALPNProto) {
				logError(err)
			}
			return certificate, err
		}
	default:
		return nil, errors.New("expected either a certificate file and a key file, or an ACME directory URL")
	}
	return config, nil
}

type certificateFiles struct {
	source      Source
	logError    func(error)
	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// getCertificate keeps the previous certificate while the files are invalid, as they are halfway through a renewal.
func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadTime) >= reloadInterval {
		f.loadTime = time.Now()
		if loaded, err := tls.LoadX509KeyPair(f.source.CertificateFile, f.source.KeyFile); err == nil {
			f.certificate = &loaded
		} else if f.certificate == nil {
			return nil, fmt.Errorf("load %s and %s: %w", f.source.CertificateFile, f.source.KeyFile, err)
		} else {
			f.logError(err)
		}
	}
	return f.certificate, nil
}
