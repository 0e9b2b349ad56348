package client

import (
	"fmt"
	"testing"
)

// Allocations stand for work here: to go through the other calls' names was to collect them.
func TestAnAppendDoesNoWorkForOtherLogs(t *testing.T) {
	o := &order{queues: map[string]*queue{}, record: new(record)}
	join := func(log int) *wideCall {
		call := &wideCall{waiting: t.Context()}
		call.add(fmt.Sprint("{p}/count", log), fmt.Sprint("{p}/", log, "/"))
		o.joinAll(call)
		return call
	}
	work := func() float64 { return testing.AllocsPerRun(100, func() { o.leaveAll(join(-1)) }) }
	alone := work()
	var others []*wideCall
	for log := range 2000 {
		others = append(others, join(log))
	}
	if crowded := work(); crowded > alone+2 {
		t.Errorf("an append takes %v allocations alone, and %v beside others", alone, crowded)
	}
	for _, call := range others {
		o.leaveAll(call)
	}
	if len(o.queues)+len(o.spanning) > 0 {
		t.Errorf("%d queues and %d scopes are left", len(o.queues), len(o.spanning))
	}
}
