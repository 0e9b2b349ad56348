package mesh

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// secure does the TLS handshake if the caller begins one, and reports whether the
// caller may be treated as a server. A client without TLS is left for the native
// frontend to refuse.
func (h *handshake) secure(first byte) (isPeer bool, err error) {
	switch keys := h.m.cfg.Keys; {
	case first == firstByteClient:
		return false, nil
	case keys == nil && first == tlsconn.FirstByte:
		return false, errors.New("the caller has credentials, and this server has none")
	case keys == nil:
		return true, nil
	case first != tlsconn.FirstByte:
		return false, errors.New("the caller has no credentials")
	default:
		h.conn, isPeer, err = keys.Accept(h.ctx, h.conn)
		return isPeer, err
	}
}

// warnOfKeys shows an operator why a server can't join, without letting strangers fill the log.
func (m *Mesh) warnOfKeys(message, address string, err error) {
	if !errors.Is(err, io.EOF) && m.mayWarn(&m.nextKeyWarning) {
		m.log.Warn(message, "address", address, "error", err)
	}
}

// mayWarn lets one warning of a kind through in each timing.Report.
func (m *Mesh) mayWarn(due *atomic.Int64) bool {
	now, next := int64(m.now()), due.Load()
	return now >= next && due.CompareAndSwap(next, now+int64(timing.Report))
}

// reviewTrust ends a link whose peer showed a certificate that no longer counts.
// A peer with a new certificate says bye and dials again, losing no frame. One that
// only has the retired certificate is cut off after timing.Outdated.
// It needs p.mu.
func (l *link) reviewTrust(now time.Duration) {
	keyring := l.p.m.cfg.Keys
	if keyring == nil {
		return
	}
	if l.cutAt != 0 {
		if now > l.cutAt {
			l.close(errors.New("its certificate has been retired"))
		}
		return
	}
	if keys := keyring.Current(); keys != l.trustedBy {
		if l.trustedBy = keys; !keys.Trusts(l.secured) {
			l.cutAt = now + timing.Outdated
			l.retire(now)
		}
	}
}
