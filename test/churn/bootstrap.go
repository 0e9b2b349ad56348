package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	startTogether = 24
	joinRest      = 8 * time.Millisecond // for each server so far, as they all must hear of the new ones
)

// start starts this machine's servers several at a time, so that one packet tells of many.
func start(ctx context.Context, c *cluster.Cluster) error {
	seeds := strings.FieldsFunc(*join, func(r rune) bool { return r == ',' })
	for started := 0; started < *servers; {
		var starts errgroup.Group
		for range min(*servers-started, max(started/3, 1), startTogether) {
			spec := cluster.Spec{Region: region(started), Join: seeds}
			starts.Go(func() error {
				_, err := c.AddSpec(ctx, spec)
				return err
			})
			started++
		}
		if err := starts.Wait(); err != nil {
			return err
		}
		wait.Sleep(ctx, time.Duration(started)*joinRest)
	}
	return nil
}

// bootstrap waits for the whole fleet, initialises it, and waits until it has settled.
func bootstrap(ctx context.Context, c *cluster.Cluster) error {
	first, size := c.Servers()[0], max(*fleet, *servers)
	if err := await(ctx, first, func(s api.Status) bool { return count(s, api.Waiting) >= size }); err != nil {
		return fmt.Errorf("waiting for %d servers: %w", size, err)
	}
	db, err := first.Dial(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	log.Printf("%d servers have met", size)
	began := time.Now()
	asking, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	if err := db.Init(asking, api.InitOptions{Shards: *shards}); err != nil {
		return fmt.Errorf("init: %w", err)
	}
	if err := await(ctx, first, func(s api.Status) bool { return s.Settled && count(s, api.Live) >= size }); err != nil {
		return fmt.Errorf("settling: %w", err)
	}
	if err := awaitReady(ctx, c); err != nil {
		return err
	}
	log.Printf("bootstrapped and settled in %.1f s", time.Since(began).Seconds())
	return nil
}

func await(ctx context.Context, server *cluster.Server, holds func(api.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	for wait.Sleep(ctx, askEvery) {
		if status, err := server.Status(ctx); err == nil && holds(status) {
			return nil
		}
	}
	return ctx.Err()
}

// awaitReady takes nobody's word but each server's own.
func awaitReady(ctx context.Context, c *cluster.Cluster) error {
	for _, server := range c.Servers() {
		for server.Ready(ctx) != nil {
			if err := c.Crashes(); err != nil || !wait.Sleep(ctx, askEvery) {
				return errors.Join(err, ctx.Err())
			}
		}
	}
	return nil
}

func count(status api.Status, state api.State) (n int) {
	for _, row := range status.Servers {
		if row.State == state {
			n++
		}
	}
	return n
}
