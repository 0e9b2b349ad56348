package main

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// stdout is where every command prints its results, so that no failure to print goes unnoticed.
var stdout = &output{}

// output writes to standard output, and remembers a failure.
type output struct {
	mu  sync.Mutex
	err error
}

func (o *output) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := os.Stdout.Write(p)
	if err != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.err = err
	}
	return n, err
}

func (o *output) failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}

// printable quotes a name that a terminal or a script could take for another, or for several. Only a quoted name starts with a quote.
func printable(name string) string {
	disrupts := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) }
	if !utf8.ValidString(name) || strings.ContainsFunc(name, disrupts) || strings.HasPrefix(name, `"`) || strings.TrimSpace(name) != name {
		return strconv.Quote(name)
	}
	return name
}

// oneLine is for output that has a value on each line. It quotes one that could pass for several lines, or rewrite a terminal's.
func oneLine(value []byte) string {
	line := strings.TrimSuffix(string(value), "\n")
	if strings.ContainsFunc(line, func(r rune) bool { return r != '\t' && unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) }) {
		return strconv.Quote(string(value))
	}
	return line
}
