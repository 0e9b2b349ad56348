package server

import (
	"bytes"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/node"
)

// maxAnswering is how many turns' answers may wait for another core. Beyond that the loop gives them itself.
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

var answerBatches bufpool.Structs[answers]

// answer leaves a borrower's callback to another core if the loop is short of time.
func (s *Server) answer(r *node.Reply, result api.Result, done func(api.Result), borrow bool) {
	later := borrow && s.clients.Apart() && s.answering.Load() < maxAnswering
	var buffer *bufpool.Shared
	if !borrow || later {
		if result.Value != nil {
			result.Value, buffer = r.Hold()
		}
	}
	if !borrow {
		result.Version = bytes.Clone(result.Version)
	}
	if !later {
		done(result)
		return
	}
	if s.answers == nil {
		s.answers = answerBatches.Get()
	}
	b := s.answers
	if start := len(b.versions); result.Version != nil {
		b.versions = append(b.versions, result.Version...)
		result.Version = b.versions[start:len(b.versions):len(b.versions)]
	}
	b.list = append(b.list, answer{done, result, buffer})
}

// handOverAnswers ends a turn.
func (s *Server) handOverAnswers() {
	b := s.answers
	if b == nil {
		return
	}
	s.answers = nil
	s.answering.Add(1)
	give := func() {
		for i := range b.list {
			a := &b.list[i]
			a.done(a.result)
			a.buffer.Release()
		}
		clear(b.list)
		b.list, b.versions = b.list[:0], b.versions[:0]
		answerBatches.Put(b)
		s.answering.Add(-1)
	}
	if s.loop.Helped() || !s.clients.Post(give) {
		go give()
	}
}
