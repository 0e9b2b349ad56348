package client

import (
	"context"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Some requests can be slow at a healthy server. Then the client makes a small read, and judges the server by that.

func probeBeside(name string) *pb.Request {
	if len(api.Plain(name)) < MaxName && !strings.HasSuffix(name, "?") { // it may be the last probe's
		name += "?"
	}
	return &pb.Request{Op: pb.Op_OP_GET, Name: []byte(name)}
}

// probe reads a name under a listing's prefix now and then. That shows whether the server has stalled, or the page is only slow.
func (cn *conn) probe(ctx context.Context, prefix string) {
	for wait.Sleep(ctx, listProbe) {
		cn.roundTrip(ctx, probeBeside(prefix), false)
	}
}

// excused is for a call or watch that hangs or fails. If the client was last served in another space, this one's
// home may be dark. Then it doesn't count against the server, and a probe of that other space does. It needs the mutex.
func (cn *conn) excused(id uint64, name []byte) bool {
	served := cn.client.pace.lastServed()
	there, _ := space.Split(served)
	here, _ := space.Split(string(name))
	if served == "" || here == there || id == cn.watchdog.probeID || cn.retired {
		return false
	}
	if cn.calls[cn.watchdog.probeID] == nil {
		k := newCall(probeBeside(served), false)
		cn.watchdog.probeID = cn.enqueue(k)
		cn.calls[cn.watchdog.probeID] = k
	}
	return true
}

// noteAnswer remembers the last name that was served. A refusal forgets it, as a probe may be refused too.
func (p *pace) noteAnswer(name []byte, code pb.Code) {
	if code == pb.Code_CODE_UNAVAILABLE || code == pb.Code_CODE_UNKNOWN {
		return
	}
	if code == pb.Code_CODE_INVALID || code == pb.Code_CODE_DENIED {
		name = nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.servedName = name
}

func (p *pace) lastServed() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return string(p.servedName)
}
