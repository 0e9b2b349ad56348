package server

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/store"
	"github.com/theseus-mem/theseus/internal/wire"
)

func TestEachClusterHasADigestKeyOfItsOwn(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	seen := map[register.DigestKey]bool{{}: true}
	for range 2 {
		servers, _ := found(ctx, t, "a", "b", "c")
		for _, s := range servers {
			s.crash()
			<-s.ended
		}
		s, err := store.Open(store.Options{Dir: servers[0].cfg.DataDir, Region: "a"})
		if err != nil {
			t.Fatal(err)
		}
		config, err := wire.DecodeClusterConfig(s.Records()[clusterConfigKey])
		if s.Close(); err != nil || seen[config.DigestKey] {
			t.Fatalf("the cluster's key is %x: %v", config.DigestKey, err)
		}
		seen[config.DigestKey] = true
	}
}
