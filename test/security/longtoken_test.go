package security

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
)

// longTokens wants each to be told its limit, whether or not it fits in a frontend's first read.
func longTokens(s site) {
	for size, status := range map[int]int{9000: http.StatusUnauthorized, 25_000: http.StatusRequestHeaderFieldsTooLarge} {
		token := strings.Repeat("a", size)
		_, err := client.Dial(bounded(s.t), s.Address, s.cluster.Login(client.WithToken(token))...)
		if !errors.Is(err, client.ErrUnauthenticated) {
			s.t.Errorf("a token of %d bytes: %v", size, err)
		}
		browser := s.frames(s.webSocket())
		browser.send(hello(token))
		for frontend, answer := range map[string]string{"native": fmt.Sprint(err), "WebSocket": browser.next().GetError(), "Redis": s.redis().do("AUTH " + token)} {
			if !strings.Contains(answer, "token") || !strings.Contains(answer, fmt.Sprint(auth.MaxToken)) {
				s.t.Errorf("a token of %d bytes, %s: %.200s", size, frontend, answer)
			}
		}
		if got := s.call(http.MethodGet, "/v1/self", token).StatusCode; got != status {
			s.t.Errorf("a token of %d bytes, HTTP: %d", size, got)
		}
	}
}
