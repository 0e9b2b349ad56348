package client

import (
	"context"
	"strings"
	"time"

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
	cn.startProbe(served)
	return true
}

// cutShort is for a call that has ended unserved, with too little time to judge the server by. After several in a row, a probe has that time. It needs the mutex.
func (cn *conn) cutShort(id uint64) {
	w, k := &cn.watchdog, cn.calls[id]
	if k == nil || !k.timed || cn.retired || k.started.Before(w.succeededAt) || k.started.Before(w.cutShortAt) {
		return
	}
	if w.cutShort, w.cutShortAt = w.cutShort+1, time.Now(); w.cutShort >= maxSlowFailures && !cn.excused(id, k.name) {
		cn.startProbe(string(k.name))
	}
}

// startProbe does nothing while the last is under way. It needs the mutex.
func (cn *conn) startProbe(beside string) {
	if cn.calls[cn.watchdog.probeID] == nil {
		k := newCall(probeBeside(beside), false)
		cn.watchdog.probeID = cn.enqueue(k)
		cn.calls[cn.watchdog.probeID] = k
	}
}

func isUnserved(code pb.Code) bool {
	return code == pb.Code_CODE_UNAVAILABLE || code == pb.Code_CODE_UNKNOWN
}

// noteAnswer remembers the last name that was served. A refusal forgets it, as a probe may be refused too.
func (p *pace) noteAnswer(name []byte, code pb.Code) {
	if isUnserved(code) {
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
