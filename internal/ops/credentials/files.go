package credentials

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/textfile"
)

// AdminTokenLife is how long AdminTokenFile lasts after it was last written.
const AdminTokenLife = 90 * 24 * time.Hour

type file struct {
	name string
	text []byte
	mode os.FileMode
}

// render lists the files to write. The state file comes first, because the others are
// derived from it, and so Renew can finish the job after a crash.
func (a *Authority) render() ([]file, error) {
	inUse := a.Generations[0]
	certificate, key, err := inUse.issue(a.Revision, a.Hosts)
	if err != nil {
		return nil, err
	}
	var ca, keys []byte
	for _, g := range a.Generations {
		signer, err := parseTokenKey(g.TokenKey)
		if err != nil {
			return nil, err
		}
		ca = appendPEM(ca, "CERTIFICATE", g.CA)
		keys = appendPEM(keys, auth.BlockAuthority, g.CA)
		keys = appendPEM(keys, auth.BlockSigner, signer.Public().(ed25519.PublicKey))
		keys = appendPEM(keys, auth.BlockGossip, g.GossipKey)
	}
	// The private key comes last, so that a file which is still being copied is refused.
	keys = appendPEM(appendPEM(keys, "CERTIFICATE", certificate), "PRIVATE KEY", key)

	state, badState := json.MarshalIndent(a, "", "  ")
	admin, badToken := sign(inUse.TokenKey, auth.Grant{Subject: "admin", Admin: true, Expires: time.Now().Add(AdminTokenLife)})
	return []file{
		{StateFile, state, 0o600},
		{CAFile, ca, 0o644},
		{filepath.Join(ServerDir, auth.KeysFile), keys, 0o600},
		{TokenKeyFile, appendPEM(nil, "PRIVATE KEY", inUse.TokenKey), 0o600},
		{AdminTokenFile, []byte(admin + "\n"), 0o600},
	}, errors.Join(badState, badToken)
}

func appendPEM(text []byte, kind string, der []byte) []byte {
	return append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
}

// Token signs a grant with the TokenKeyFile in dir, which need hold nothing else.
func Token(dir string, grant auth.Grant) (string, error) {
	path := filepath.Join(dir, TokenKeyFile)
	text, err := textfile.Read(path)
	if err != nil {
		return "", fmt.Errorf("give the folder that 'theseus credentials new' made: %w", err)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return "", fmt.Errorf("%s holds no key", path)
	}
	return sign(block.Bytes, grant)
}

func sign(keyDER []byte, grant auth.Grant) (string, error) {
	key, err := parseTokenKey(keyDER)
	if err != nil {
		return "", err
	}
	return auth.Sign(key, grant)
}

func parseTokenKey(der []byte) (ed25519.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.Join(errors.New("the token key is not an Ed25519 key"), err)
	}
	return key, nil
}
