package client

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestAHastyFollowerIsSentWithTheDeadlineOfThePutBeforeIt(t *testing.T) {
	o, put := &order{queues: map[string]*queue{}, record: new(record)}, api.Request{Op: api.Put, Name: "ball"}
	patient, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	hasty, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	_, first := o.join(patient, put, new(ticket), nil)
	first.sent(new(pb.Retry), &conn{maxChain: 2})
	follower, _ := o.join(hasty, put, new(ticket), nil)
	if want, _ := patient.Deadline(); !follower.merger.deadline.Equal(want) {
		t.Errorf("its request ends at %v, want %v", follower.merger.deadline, want)
	}
}
