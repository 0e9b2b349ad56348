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

func TestManyWordsCostNoMoreThanTheirBytes(t *testing.T) {
	d := New(frontendtest.NewCluster(t).Add("a"), nil, nil, frontendtest.Quiet)
	defer d.Shutdown(t.Context())
	near, far := net.Pipe()
	d.start(far)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	go fmt.Fprintf(near, "%s\r\n%s\r\nQUIT\r\n", strings.Repeat("a ", 4000), strings.Repeat("a ", 8000))
	io.Copy(io.Discard, near)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 2<<20 {
		t.Errorf("24 KB of commands took %d KB", used>>10)
	}
}

func TestInlineCommandsAreSplitAsRedisDoes(t *testing.T) {
	for line, want := range map[string][]string{
		`SET a "b c"`:            {"SET", "a", "b c"},
		`"\x41\x00\xfF"`:         {"A\x00\xff"},
		`"\n\r\t\b\a\\\"\q"`:     {"\n\r\t\b\a\\\"q"},
		`"\x4" "\xg1" "\x"`:      {"x4", "xg1", "x"},
		` a  '' 'C:\new\x41\''`:  {"a", "", `C:\new\x41'`},
		"SET a b\tEX\t\"9\"\tNX": {"SET", "a", "b", "EX", "9", "NX"},
		`a\x41`:                  {`a\x41`},
		`a"b`:                    nil, `"a"b`: nil, `"a\`: nil, `a "b`: nil, `'a\'`: nil,
	} {
		got, err := splitInline([]byte(line), maxArgs)
		if (err == nil) != (want != nil) || fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Errorf("%s: got %q, %v; want %q", line, got, err, want)
		}
	}
}

// FuzzInline requires that any line can be split, and that any bytes come back from their quoted form.
func FuzzInline(f *testing.F) {
	for _, seed := range []string{`SET a "b c"`, ` a  '' 'x\'\n' "\\"`, `a"b`, `"a"b`, `"a\`, `a "b`, "\x00\xff\n", ``} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		splitInline([]byte(text), maxArgs)
		quoted := []byte(`"`)
		for _, c := range []byte(text) {
			if c < ' ' || c > '~' {
				quoted = fmt.Appendf(quoted, `\x%02x`, c)
			} else if c == '"' || c == '\\' {
				quoted = append(quoted, '\\', c)
			} else {
				quoted = append(quoted, c)
			}
		}
		line, want := "SET "+string(quoted)+`"`, []string{"SET", text}
		if !strings.HasSuffix(text, `\`) { // which would escape the closing quote
			line, want = line+" '"+strings.ReplaceAll(text, "'", `\'`)+"'", append(want, text)
		}
		if text != "" && !strings.ContainsAny(text, blanks+`"'`) {
			line, want = line+"  "+text, append(want, text)
		}
		if got, err := splitInline([]byte(line), maxArgs); err != nil || fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Errorf("%q came back as %q, %v", line, got, err)
		}
	})
}
