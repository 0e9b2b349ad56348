package auth

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/textfile"
)

// Files say where a server's credentials are.
type Files struct {
	Dir               string // holds KeysFile; empty for a server without credentials
	HTTPCert, HTTPKey string // a certificate that browsers trust, if any
}

// Keyring is a server's keys as their files last had them.
type Keyring struct {
	files  Files
	keys   atomic.Pointer[Keys]
	public atomic.Pointer[tls.Certificate]

	keysText, publicText []byte // as last taken in; only Reload touches them
}

// Open returns nil if there is no Dir.
func Open(files Files) (*Keyring, error) {
	switch {
	case (files.HTTPCert == "") != (files.HTTPKey == ""):
		return nil, errors.New("--http-cert and --http-key go together")
	case files.Dir == "" && files.HTTPCert != "":
		return nil, errors.New("--http-cert needs --credentials")
	case files.Dir == "":
		return nil, nil
	}
	r := &Keyring{files: files}
	_, err := r.Reload()
	return r, err
}

// Current returns the keys in force.
func (r *Keyring) Current() *Keys { return r.keys.Load() }

// Reload takes in files that have changed. One that is missing or damaged changes
// nothing. It must not be called concurrently.
func (r *Keyring) Reload() (changed bool, err error) {
	keys, public := r.keys.Load(), r.public.Load()
	err = errors.Join(r.reloadKeys(), r.reloadPublic())
	return keys != r.keys.Load() || public != r.public.Load(), err
}

func (r *Keyring) reloadKeys() error {
	path := filepath.Join(r.files.Dir, KeysFile)
	text, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("--credentials is the folder named server that 'theseus credentials new' made: %w", err)
	}
	if r.keysText != nil && bytes.Equal(text, r.keysText) {
		return nil
	}
	keys, err := parseKeys(text)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.keysText = text
	r.keys.Store(keys)
	return nil
}

func (r *Keyring) reloadPublic() error {
	if r.files.HTTPCert == "" {
		return nil
	}
	chain, badChain := textfile.Read(r.files.HTTPCert)
	key, badKey := textfile.Read(r.files.HTTPKey)
	if err := errors.Join(badChain, badKey); err != nil {
		return fmt.Errorf("--http-cert and --http-key: %w", err)
	}
	if r.publicText != nil && bytes.Equal(chain, r.publicText) {
		return nil
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("--http-cert and --http-key: %w", err)
	}
	r.publicText = chain
	r.public.Store(&certificate)
	return nil
}
