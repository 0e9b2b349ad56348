package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	notice    = 30 * time.Second
	waitLimit = 2 * time.Minute
	askEvery  = 200 * time.Millisecond
)

// churn replaces servers one at a time.
func churn(ctx context.Context, c *cluster.Cluster) error {
	end := time.Now().Add(*duration)
	for n := 1; time.Now().Before(end) && ctx.Err() == nil; n++ {
		next := time.Now().Add(*every)
		mortal := c.Servers()[max(*elders, 1):]
		if err := replace(ctx, c, mortal[rand.N(len(mortal))], n%*killEvery == 0); err != nil && ctx.Err() == nil {
			return err
		}
		wait.Sleep(ctx, time.Until(next))
	}
	return nil
}

// replace takes its times from the signal, at which the newcomer is started too.
func replace(ctx context.Context, c *cluster.Cluster, victim *cluster.Server, kill bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	how, warning := "drained", notice
	if kill {
		how, warning = "killed", 0
	}
	began, exited := time.Now(), make(chan cluster.Exit, 1)
	go func() { exited <- victim.Terminate(warning) }()
	newcomer, err := c.Add(ctx, victim.Region)
	if err != nil {
		return err
	}
	id, newID := victim.ID(), newcomer.ID()
	var restored time.Duration
	for settled := false; !settled; {
		if !wait.Sleep(ctx, askEvery) {
			return fmt.Errorf("%s was %s, and the cluster never settled", victim.Name, how)
		}
		status, err := c.Servers()[0].Status(ctx)
		if err != nil || slices.ContainsFunc(status.Servers, func(s api.ServerStatus) bool { return s.ID == id && s.Shards > 0 }) {
			continue
		}
		if restored == 0 {
			restored = time.Since(began)
		}
		settled = status.Settled && slices.ContainsFunc(status.Servers, func(s api.ServerStatus) bool {
			return s.ID == newID && s.State == api.Live
		})
	}
	settled, exit := time.Since(began), <-exited
	log.Printf("%s %s: copies restored %.1f s, settled %.1f s, exit %.1f s, missed notice %t",
		how, victim.Name, restored.Seconds(), settled.Seconds(), exit.Took.Seconds(), exit.Killed && !kill)
	return victim.Remove()
}
