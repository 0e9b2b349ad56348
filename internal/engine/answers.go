package engine

import (
	"bytes"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/plant"
)

// maxAnswering is how many turns' answers may wait for another core. Beyond that a turn gives them itself.
const maxAnswering = 4

// answer is a call of a frontend's callback, which encodes the result and copies its value.
type answer struct {
	done   func(api.Result)
	result api.Result
	buffer *bufpool.Shared // the value's, if it is to be released afterwards
}

// answers are those that one turn leaves to another core.
type answers struct {
	list     []answer
	versions []byte // that the list refers to
}

var spareAnswers bufpool.Structs[answers]

// answer leaves a borrower's callback to the clients' core, if they have one.
func (e *Engine) answer(r *node.Reply, result api.Result, done func(api.Result), borrow bool) {
	later := borrow && e.world.ClientsApart() && e.answering.Load() < maxAnswering
	var buffer *bufpool.Shared
	if result.Value != nil && (!borrow && plant.Bug != "a caller that does not borrow is lent its value" || later && plant.Bug != "a helper is lent a value") {
		result.Value, buffer = r.Hold()
	}
	if !borrow {
		result.Version = bytes.Clone(result.Version)
	}
	if !later {
		done(result)
		return
	}
	if e.answers == nil {
		e.answers = spareAnswers.Get()
	}
	b := e.answers
	if start := len(b.versions); result.Version != nil && plant.Bug != "a turn's answers share one version" {
		b.versions = append(b.versions, result.Version...)
		result.Version = b.versions[start:len(b.versions):len(b.versions)]
	}
	b.list = append(b.list, answer{done, result, buffer})
}

// handOverAnswers ends a turn.
func (e *Engine) handOverAnswers() {
	b := e.answers
	if b == nil {
		return
	}
	e.answers = nil
	e.answering.Add(1)
	e.world.PostToClients(func() {
		for i := range b.list {
			a := &b.list[i]
			a.done(a.result)
			a.buffer.Release()
		}
		clear(b.list)
		b.list, b.versions = b.list[:0], b.versions[:0]
		spareAnswers.Put(b)
		e.answering.Add(-1)
	})
}
