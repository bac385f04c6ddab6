// Package webpki supplies the certificates that browsers accept, from files or by ACME.
package webpki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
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
}

// NewTLSConfig returns the configuration of an HTTP/1.1 server for hostName.
func (s Source) NewTLSConfig(hostName string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1"}}
	config.SessionTicketsDisabled = true // A ticket would link a member's connections.
	switch hasFiles := s.CertificateFile != "" && s.KeyFile != ""; {
	case hasFiles && s.ACMEDirectoryURL == "":
		files := &certificateFiles{source: s}
		config.GetCertificate = files.getCertificate
		if _, err := files.getCertificate(nil); err != nil {
			return nil, err
		}
	case s.CertificateFile == "" && s.KeyFile == "" && s.ACMEDirectoryURL != "":
		manager := &autocert.Manager{
			Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(hostName),
			Cache: autocert.DirCache(s.CacheDirectory), Client: &acme.Client{DirectoryURL: s.ACMEDirectoryURL},
		}
		config.GetCertificate, config.NextProtos = manager.GetCertificate, append(config.NextProtos, acme.ALPNProto)
	default:
		return nil, errors.New("expected either a certificate file and a key file, or an ACME directory URL")
	}
	return config, nil
}

type certificateFiles struct {
	source      Source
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
		}
	}
	return f.certificate, nil
}
