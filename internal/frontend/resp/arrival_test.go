package resp

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestACommandThatTricklesInIsParsedOnce(t *testing.T) {
	d := New(frontendtest.NewCluster(t).Add("a"), nil, nil, frontendtest.Quiet)
	defer d.Shutdown(t.Context())
	near, far := net.Pipe()
	d.start(far)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	go func() {
		io.WriteString(near, "*4096\r\n"+strings.Repeat("$1\r\na\r\n", 4095)+"$1000\r\n")
		for range 1000 {
			io.WriteString(near, "v")
		}
		io.WriteString(near, "\r\nQUIT\r\n")
	}()
	replies, _ := io.ReadAll(near)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 8<<20 || !strings.HasSuffix(string(replies), "\r\n+OK\r\n") {
		t.Errorf("30 KB in 1,000 pieces took %d KB, and got %.200q", used>>10, replies)
	}
}

// FuzzArrival requires that a command is taken with its last byte, however it is cut, and that no other is.
func FuzzArrival(f *testing.F) {
	for _, seed := range []string{"*2\r\n$3\r\nGET\r\n$2\r\n\n\n\r\nrest", "*0\r\n", "*1\r\n$0\r\n\r\n", "PING\r\n", "\n", "*\n", "*-1\r\n",
		"*99\r\n", "*1\r\n$-2\r\n", "*1\r\n$\n", "*1\r\nx", "*2\r\n$1\r\nab\r\n", "*1\r\n$9223372036854775807\r\nx", "$1\r\n"} {
		f.Add(seed, uint8(0))
	}
	f.Fuzz(func(t *testing.T, text string, step uint8) {
		var a arrival
		for end := 0; end <= len(text); end += 1 + int(step) {
			want, wantRest, wantErr := parse([]byte(text[:end]), 8)
			got, rest, err := a.parse([]byte(text[:end]), 8)
			if err != nil {
				if wantErr == nil && len(wantRest) < end {
					t.Errorf("%q was refused: %v", text[:end], err)
				}
				return
			}
			if wantErr != nil && len(rest) == end {
				continue // the error may come later
			}
			if wantErr != nil || len(rest) != len(wantRest) || fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
				t.Fatalf("%q: got %q and %q, want %q and %q, %v", text[:end], got, rest, want, wantRest, wantErr)
			}
			if len(rest) < end {
				return
			}
		}
	})
}
