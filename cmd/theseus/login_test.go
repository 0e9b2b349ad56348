package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestATokensReachIsKnownWithoutOpeningItsFileAgain(t *testing.T) {
	l := login{ca: "ca.pem", tokenFile: filepath.Join(t.TempDir(), "token")}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"spaces": []string{"game"}}).SignedString([]byte("key"))
	if err == nil {
		err = os.WriteFile(l.tokenFile, []byte(token), 0o600)
	}
	if err == nil {
		_, err = l.readToken(t.Context())
	}
	if err == nil {
		err = os.Remove(l.tokenFile)
	}
	if reach := l.reach(); err != nil || !slices.Equal(reach, []string{"game"}) {
		t.Errorf("it reaches %q: %v", reach, err)
	}
}
