package pki

import (
	"crypto/tls"

	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// LoadKeyPair reads a certificate and its key from PEM files, however an editor saved them.
func LoadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, err := textfile.ReadFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := textfile.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
