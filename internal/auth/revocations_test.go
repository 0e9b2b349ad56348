package auth

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// registry is the list's object, a round trip away.
type registry struct {
	api.Objects
	mu     sync.Mutex
	pitch  pitch
	dark   bool
	writes int
}

func newRegistry() *registry {
	r := new(registry)
	r.lose()
	return r
}

func (r *registry) lose() {
	r.mu.Lock()
	defer r.mu.Unlock()
	version := append(r.pitch.objects[RevocationsName].Version, 0)[0]
	r.pitch.objects = map[string]api.Result{RevocationsName: {Err: api.ErrNotFound, Version: api.Version{version + 1}}}
}

func (r *registry) darken(dark bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dark = dark
}

func (r *registry) Do(req api.Request, done func(api.Result)) {
	time.AfterFunc(100*time.Millisecond, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.dark {
			done(api.Result{Err: api.ErrUnavailable})
			return
		}
		res := r.pitch.apply(req)
		if res.Found = r.pitch.objects[req.Name].Err == nil; req.Op == api.Put && res.Err == nil {
			r.writes++
		}
		done(res)
	})
}

// server returns a gate that follows the registry.
func (r *registry) server(t *testing.T) *Gate {
	g := testGate()
	g.Revocations = NewRevocations(r, func([]byte) {})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		g.Revocations.Follow(t.Context())
	}()
	t.Cleanup(func() { <-ended; time.Sleep(time.Second) })
	return g
}

func revoke(g *Gate, r api.Revocation) error {
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	_, err := g.Revocations.Revoke(ctx, r, time.Now())
	return err
}

func of(subjects ...string) api.Revocation { return api.Revocation{Subjects: subjects} }

func admits(g *Gate, subject string, issued time.Time) bool {
	token, _ := Sign(signingKey, Grant{Subject: subject, Issued: issued, Expires: time.Now().Add(time.Hour)})
	_, err := g.Enter(token)
	return err == nil
}

func TestARevocationEndsOnlyEarlierTokens(t *testing.T) {
	for phase := range 10 {
		synctest.Test(t, func(t *testing.T) {
			g := newRegistry().server(t)
			time.Sleep(time.Duration(phase) * time.Second / 10)
			asked := time.Now()
			if err := revoke(g, of("eve")); err != nil {
				t.Fatal(err)
			}
			if admits(g, "eve", asked.Add(clockSlack)) || admits(g, "eve", asked.Add(time.Hour)) || !admits(g, "eve", time.Now()) || !admits(g, "ada", asked) {
				t.Errorf("the wrong tokens count, %v after the call", time.Since(asked))
			}
			for _, iat := range []string{``, `"iat":null,`, `"iat":"soon",`, fmt.Sprintf(`"iat":%d,`, time.Now().UnixMilli())} {
				for subject, want := range map[string]error{"eve": errUndated, "ada": nil} {
					if _, err := g.Enter(byHand(fmt.Sprintf(`{%s"sub":%q,"exp":%d}`, iat, subject, time.Now().Unix()+60))); err != want {
						t.Errorf("%s's token with %s: %v", subject, iat, err)
					}
				}
			}
		})
	}
}

func TestARevocationEndsATokenThatCameAheadOfItsDate(t *testing.T) {
	for _, fast := range []time.Duration{3 * time.Second, 50 * time.Second, 20 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			r, dated := newRegistry(), time.Now().Add(fast)
			asked, witness, other := r.server(t), r.server(t), r.server(t)
			if !admits(witness, "eve", dated) || !admits(witness, "ada", dated) {
				t.Fatal("a fast clock keeps players out")
			}
			if err := revoke(asked, of("eve")); err != nil {
				t.Fatal(err)
			}
			for range 2 { // the second time, with a later token that the servers have seen
				witness.Review()
				time.Sleep(fast + time.Second)
				for i, g := range []*Gate{asked, witness, other} {
					if admits(g, "eve", dated) || !admits(g, "ada", dated) || !admits(g, "eve", dated.Add(2*time.Second)) {
						t.Errorf("with a clock %v fast, the wrong tokens count at server %d", fast, i)
					}
					admits(g, "eve", time.Now().Add(fast))
					g.Review()
				}
			}
		})
	}
}

func TestEveryRevocationEndsTheTokensThatCameAheadOfTheirDates(t *testing.T) {
	for _, fast := range []time.Duration{3 * time.Second, 4 * time.Second, 5 * time.Second, 20 * time.Second, 50 * time.Second} {
		for _, reviewFirst := range []bool{true, false} { // whether the witness has acted on one revocation when it sees the next token
			synctest.Test(t, func(t *testing.T) {
				r := newRegistry()
				asked, witness := r.server(t), r.server(t)
				for round := range 4 {
					dated := time.Now().Add(fast)
					if !admits(witness, "eve", dated) {
						t.Fatalf("with a clock %v fast, token %d doesn't count", fast, round)
					}
					witness.Review()
					time.Sleep(time.Second)
					if err := revoke(asked, of("eve")); err != nil {
						t.Fatal(err)
					}
					if !reviewFirst && round%2 == 0 {
						continue
					}
					if witness.Review(); admits(witness, "eve", dated) {
						t.Errorf("with a clock %v fast, token %d outlives its revocation", fast, round)
					}
					if time.Sleep(2 * time.Second); admits(asked, "eve", dated) { // nobody is told, so this takes a write and some reads
						t.Errorf("with a clock %v fast, the other server still takes token %d", fast, round)
					}
				}
			})
		}
	}
}

func TestNoCrowdHidesATokenThatCameAheadOfItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, dated := newRegistry().server(t), time.Now().Add(20*time.Second)
		for subject := range uint64(mostAhead - 1) {
			g.Revocations.ahead.note(&verified{Grant: Grant{Issued: dated, Expires: dated.Add(time.Hour)}, tidyDigest: subject}, new(revoked), time.Now())
		}
		if !admits(g, "eve", dated) || !admits(g, "eve", dated.Add(time.Second)) || !admits(g, "bob", time.Now()) {
			t.Fatal("a crowd keeps players out")
		}
		token, _ := Sign(signingKey, Grant{Subject: "ada", Issued: dated, Expires: dated.Add(time.Hour)})
		for range 2 {
			if _, err := g.Enter(token); !errors.Is(err, api.ErrUnavailable) {
				t.Errorf("a token that no revocation would end: %v", err)
			}
		}
		if err := revoke(g, of("eve")); err != nil {
			t.Fatal(err)
		}
		if g.Review(); admits(g, "eve", dated) {
			t.Error("eve's token outlives its revocation")
		}
		time.Sleep(time.Until(dated))
		if _, err := g.Enter(token); err != nil {
			t.Errorf("once its date has come: %v", err)
		}
	})
}

func TestRivalRevocationsAreAllKeptInFewWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRegistry(), time.Now()
		servers := []*Gate{r.server(t), r.server(t), r.server(t)}
		var all sync.WaitGroup
		for i := range 90 {
			all.Go(func() {
				if err := revoke(servers[i%3], of(fmt.Sprint(i))); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		newcomer := testGate()
		newcomer.Revocations = NewRevocations(r, func([]byte) {})
		newcomer.Revocations.Refresh(t.Context())
		for i := range 90 {
			if admits(newcomer, fmt.Sprint(i), began) {
				t.Errorf("revocation %d was lost", i)
			}
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.writes > 9 {
			t.Errorf("%d writes", r.writes)
		}
	})
}

func TestAServerThatCannotReadTheListIsToldOfARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, asked, halfCut := newRegistry(), testGate(), testGate()
		halfCut.Revocations = NewRevocations(nil, nil)
		asked.Revocations = NewRevocations(r, func(part []byte) { halfCut.Revocations.Learn(part) })
		issued := time.Now()
		if err := revoke(asked, of("eve")); err != nil {
			t.Fatal(err)
		}
		if admits(halfCut, "eve", issued) || !admits(halfCut, "ada", issued) {
			t.Error("the server that was told must refuse eve, and nobody else")
		}
	})
}

func TestALongListThatCannotBeStoredIsToldInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, asked, other := newRegistry(), testGate(), testGate()
		r.darken(true)
		other.Revocations = NewRevocations(nil, nil)
		asked.Revocations = NewRevocations(r, func(part []byte) {
			if len(part) <= 8+16*mostTold {
				other.Revocations.Learn(part)
			}
		})
		issued, bots := time.Now(), make([]string, 3*mostTold+1)
		for i := range bots {
			bots[i] = fmt.Sprint("bot-", i)
		}
		if err := revoke(asked, of(bots...)); !errors.Is(err, api.ErrUnknown) {
			t.Fatal(err)
		}
		for _, bot := range bots {
			if admits(other, bot, issued) {
				t.Fatalf("%s is still admitted", bot)
			}
		}
	})
}

func TestAnUntidySubjectIsRefusedAndCanStillBeRevoked(t *testing.T) {
	untidy := []string{"eve\r", "eve ", "\teve", "\ufeffeve", "e\nve", "eve\u00a0"}
	synctest.Test(t, func(t *testing.T) {
		g, issued := newRegistry().server(t), time.Now()
		for _, subject := range append(untidy, "", " ") {
			if err := revoke(g, of("ada", subject)); !errors.Is(err, api.ErrInvalid) || !admits(g, "ada", issued) {
				t.Errorf("%q: %v", subject, err)
			}
		}
		if err := revoke(g, of("eve", "eve adams")); err != nil {
			t.Fatal(err)
		}
		for _, subject := range untidy {
			if admits(g, subject, issued) || !admits(g, subject, time.Now()) {
				t.Errorf("the wrong tokens of %q count", subject)
			}
		}
		if _, err := g.Enter(byHand(fmt.Sprintf(`{"sub":" ","exp":%d}`, time.Now().Unix()+60))); err == nil {
			t.Error("a subject that can't be revoked is admitted")
		}
		g.Revocations.merge(&revoked{before: map[uint64]uint64{digestOf("bob "): uint64(time.Now().Unix())}}, false)
		if admits(g, "bob ", issued) {
			t.Error("an earlier release's revocation of such a subject is lifted")
		}
	})
}

func TestRevocationsOutliveTheirObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRegistry(), time.Now()
		first := r.server(t)
		if err := revoke(first, of("eve")); err != nil {
			t.Fatal(err)
		}
		r.darken(true)
		if err := revoke(first, of("mallory")); !errors.Is(err, api.ErrUnknown) {
			t.Errorf("without a majority: %v", err)
		}
		r.lose()
		r.darken(false)
		second := r.server(t)
		time.Sleep(2 * time.Second)
		if admits(first, "eve", began) || admits(second, "eve", began) || admits(second, "mallory", began) {
			t.Error("a revoked token counts again")
		}
	})
}

// A token that may write every name could have made the object under an older release.
func TestNoStoredListDisablesRevoking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRegistry(), time.Now()
		r.pitch.apply(api.Request{Op: api.Put, Name: RevocationsName, Value: []byte("for ever")})
		first, second := r.server(t), r.server(t)
		time.Sleep(time.Second)
		err := revoke(first, of("eve"))
		if time.Sleep(time.Second); err != nil || admits(second, "eve", began) {
			t.Errorf("the revocation was lost: %v", err)
		}
	})
}

func TestTheListIsBoundedUntilAnOperatorForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRegistry(), time.Now()
		g := r.server(t)
		var crowd []string
		for i := range MaxRevoked {
			crowd = append(crowd, fmt.Sprint(i))
		}
		err := revoke(g, of(crowd...))
		saved := g.Revocations.Encoded()
		time.Sleep(10 * time.Second)
		if err := errors.Join(err, revoke(g, of("7"))); err != nil {
			t.Fatal(err)
		}
		if err := revoke(g, of("eve")); !errors.Is(err, api.ErrFull) || !admits(g, "eve", began) {
			t.Errorf("one too many: %v", err)
		}
		err = errors.Join(revoke(g, api.Revocation{Forget: 5 * time.Second}), revoke(g, of("eve")), revoke(g, api.Revocation{Saved: saved}))
		if g.Revocations.Learn(saved); err != nil || admits(g, "eve", began) || admits(g, "7", began) || !admits(g, "8", began) {
			t.Errorf("after forgetting: %v", err)
		}
	})
}
