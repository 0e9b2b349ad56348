package dev

import (
	"context"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/wait"
)

const timeCheckEvery = time.Second

// keepTime gives the word that the servers wait for after the machine has slept, or any other that status asks for. They all have its clock, so no other could be right.
func (f *fleet) keepTime() {
	for wait.Sleep(f.life, timeCheckEvery) {
		if f.confirmTime() {
			f.out.Print("The time was in doubt, as after a sleep. The servers have taken this machine's.")
		}
	}
}

func (f *fleet) confirmTime() (confirmed bool) {
	s := f.pick()
	if s == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(f.life, 5*time.Second)
	defer cancel()
	if metrics, err := s.Metrics(ctx); err != nil || metrics["theseus_clock_in_doubt"] == 0 {
		return false
	}
	db, err := s.Dial(ctx)
	if err != nil {
		return false
	}
	defer db.Close()
	status, err := db.Status(ctx)
	waits := func(row api.ServerStatus) bool { return row.ClockDoubt != "" }
	return err == nil && slices.ContainsFunc(status.Servers, waits) && db.ConfirmTime(ctx) == nil
}
