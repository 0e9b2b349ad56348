package conformance

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

const (
	callers            = 64 // each with an object of its own
	smallSize, bigSize = 128, 64 << 10
)

// singleCalls each prepare an object, and return a call on it that checks its answer.
var singleCalls = []struct {
	name    string
	sizes   []int
	prepare func(b *testing.B, a access, name string, content []byte) func() error
}{
	{"get", []int{smallSize, bigSize}, func(b *testing.B, a access, name string, content []byte) func() error {
		must(a.put(name, content, 0))(b)
		return func() error {
			got, err := a.get(name)
			return agree(bytes.Equal(got, content), true, err)
		}
	}},
	{"put", []int{smallSize, bigSize}, func(_ *testing.B, a access, name string, content []byte) func() error {
		return func() error { return errorOf(a.put(name, content, 0)) }
	}},
	{"put_ttl", []int{smallSize, bigSize}, func(_ *testing.B, a access, name string, content []byte) func() error {
		return func() error { return errorOf(a.put(name, content, time.Hour)) }
	}},
	{"swap", []int{smallSize, bigSize}, func(b *testing.B, a access, name string, content []byte) func() error {
		version, other := must(a.put(name, content, 0))(b), letters(len(content))
		return func() (err error) {
			version, err = a.swap(name, version, content, other)
			content, other = other, content
			return err
		}
	}},
	{"add", []int{0}, func(_ *testing.B, a access, name string, _ []byte) func() error {
		return counting(0, func() (int64, error) { return a.add(name) })
	}},
	{"put_and_delete", []int{smallSize}, func(_ *testing.B, a access, name string, content []byte) func() error {
		return func() error {
			if _, err := a.put(name, content, 0); err != nil {
				return err
			}
			return a.remove(name)
		}
	}},
	{"put_until_watched", []int{smallSize, bigSize}, func(b *testing.B, a access, name string, content []byte) func() error {
		must(a.put(name, content, 0))(b)
		changed := a.watch(name)
		return func() error {
			if _, err := a.put(name, content, 0); err != nil {
				return err
			}
			return changed()
		}
	}},
}

// counting requires that each call returns one more than the last.
func counting(last int64, call func() (int64, error)) func() error {
	return func() error {
		got, err := call()
		last++
		return agree(got, last, err)
	}
}

func agree[T comparable](got, want T, err error) error {
	if err == nil && got != want {
		return fmt.Errorf("a wrong answer: got %v, want %v", got, want)
	}
	return err
}

// BenchmarkFeatures times every feature through every interface. docs/benchmarking.md says how to run it.
func BenchmarkFeatures(b *testing.B) {
	s := newSite(b)
	s.database = must(s.dial(b).CreateSpace(b.Context(), client.SpaceInfo{Name: benchSpace, Transactions: true}))(b).Number
	for _, in := range interfaces {
		b.Run(in.name, func(b *testing.B) {
			a, width := in.open(b, s), callers
			if in.name == "cli" {
				width = 4 // each is a process
			}
			for _, feature := range singleCalls {
				s.timeEach(b, feature.name, feature.sizes, width, func(b *testing.B, name string, content []byte) func() error {
					return feature.prepare(b, a, name, content)
				})
			}
			s.timeTransactions(b, a.transactions, width)
			s.timeReadsOfMany(b, a)
		})
	}
}

// BenchmarkLimitedListing lists with an ordinary token, whose allowance is the floor: about 8 s.
func BenchmarkLimitedListing(b *testing.B) {
	s, d := newSite(b), dataset{100_000, smallSize}
	s.load(b, "object/", d)
	token := must(credentials.Token(s.Credentials(), auth.Grant{Subject: "lister", Read: []string{""}, Expires: time.Now().Add(time.Hour)}))(b)
	s.tokenFile = filepath.Join(b.TempDir(), "token")
	check(b, os.WriteFile(s.tokenFile, []byte(token), 0o600))
	list := languages[0].open(b, s).list
	s.measure(b, 1, func() error {
		found, err := list("object/")
		return agree(found, d.count, err)
	})
}

// timeEach has some callers each prepare a name of their own, and then repeat a call on it.
func (s *site) timeEach(b *testing.B, feature string, sizes []int, width int, prepare func(b *testing.B, name string, content []byte) func() error) {
	for _, size := range sizes {
		b.Run(fmt.Sprintf("%s/%dB", feature, size), func(b *testing.B) {
			calls := make([]func() error, width)
			if size == bigSize {
				calls = calls[:width/4]
			}
			for i := range calls {
				calls[i] = prepare(b, string(letters(16)), letters(size))
			}
			s.measure(b, 25, calls...)
		})
	}
}

func (s *site) timeReadsOfMany(b *testing.B, a access) {
	read := func(feature, prefix string, d dataset, call func(prefix string, names []string) (int, error)) {
		b.Run(fmt.Sprint(feature, "/", d), func(b *testing.B) {
			prefix := fmt.Sprintf(prefix, d)
			names := s.load(b, prefix, d)
			s.measure(b, 3, func() error {
				found, err := call(prefix, names)
				return agree(found, d.count, err)
			})
		})
	}
	for _, d := range []dataset{{10, smallSize}, {1000, smallSize}, {100, bigSize}} {
		if a.getMany != nil {
			read("get_many", "%v/", d, func(_ string, names []string) (int, error) { return a.getMany(names) })
		}
		if a.getPlace != nil {
			read("get_place", "{%v}/", d, func(prefix string, _ []string) (int, error) { return a.getPlace(prefix) })
		}
	}
	for _, d := range []dataset{{10, smallSize}, {1000, smallSize}, {100_000, smallSize}} {
		if a.list != nil {
			read("list", "%v/", d, func(prefix string, _ []string) (int, error) { return a.list(prefix) })
		}
	}
}

// BenchmarkBackups times a backup and a restore, beside plain puts and gets of the same objects.
func BenchmarkBackups(b *testing.B) {
	for _, d := range []dataset{{10, smallSize}, {100_000, smallSize}, {32_000, 16 << 10}} {
		b.Run(d.String(), func(b *testing.B) {
			for b.Loop() {
				timeBackup(b, d)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func timeBackup(b *testing.B, d dataset) {
	ctx, names, content, dir := b.Context(), d.names("object/"), letters(d.size), filepath.Join(b.TempDir(), "backup")
	timed := func(unit string, work func() error) {
		began := time.Now()
		check(b, work())
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	readAll := func(s *site) error {
		db := s.dial(b)
		return d.each(names, func(name string) error {
			object, err := db.Get(ctx, name)
			return agree(bytes.Equal(object.Value, content), true, err)
		})
	}
	from, to := newSite(b), newSite(b)
	db := from.dial(b)
	timed("puts-s", func() error {
		return d.each(names, func(name string) error { return errorOf(db.Put(ctx, name, content)) })
	})
	timed("gets-s", func() error { return readAll(from) })
	timed("backup-s", func() error { return errorOf(from.run(ctx, nil, "backup", dir)) })
	timed("restore-s", func() error { return errorOf(to.run(ctx, nil, "restore", dir)) })
	check(b, readAll(to))
	timed("overwrite-s", func() error { return errorOf(to.run(ctx, nil, "restore", dir, "--existing", "overwrite")) })
}
