package auth

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
)

// empty has no objects, and takes every write.
type empty struct{ api.Objects }

func (empty) Do(req api.Request, done func(api.Result)) {
	if req.Op == api.Get {
		done(api.Result{Err: api.ErrNotFound})
	} else {
		done(api.Result{})
	}
}

func TestEachStepOfATransactionNeedsItsOwnRights(t *testing.T) {
	own, shown, drop := api.Step{Op: api.Put, Name: "{r}/own"}, "{r}/shown", "{r}/drop"
	commit := func(steps ...api.Step) api.Request {
		return api.Request{Op: api.Commit, Name: steps[0].Name, Steps: steps}
	}
	for name, c := range map[string]struct {
		want error
		req  api.Request
	}{
		"a check needs only reading":   {nil, commit(api.Step{Op: api.Check, Name: shown, If: api.IfAbsent}, own)},
		"a put needs only writing":     {nil, commit(api.Step{Op: api.Put, Name: drop})},
		"a write":                      {api.ErrDenied, commit(own, api.Step{Op: api.Delete, Name: shown})},
		"a condition":                  {api.ErrDenied, commit(own, api.Step{Op: api.Put, Name: drop, If: api.IfAbsent})},
		"an add":                       {api.ErrDenied, commit(own, api.Step{Op: api.Add, Name: drop})},
		"an entry":                     {api.ErrDenied, commit(api.Step{Op: api.PutNext, Name: own.Name, Entries: shown})},
		"a large value":                {api.ErrDenied, commit(own, api.Step{Op: api.Put, Name: drop, Value: make([]byte, 11)})},
		"too many new names":           {api.ErrUnavailable, commit(own, api.Step{Op: api.Put, Name: drop}, api.Step{Op: api.Put, Name: drop + "1"}, api.Step{Op: api.Put, Name: drop + "2"})},
		"a snapshot":                   {api.ErrDenied, api.Request{Op: api.Snapshot, Name: shown, Steps: []api.Step{{Op: api.Get, Name: shown}, {Op: api.Get, Name: drop}}}},
		"a page":                       {api.ErrDenied, api.Request{Op: api.ReadPage, Name: shown, Range: &api.Range{Prefix: "{r}/"}}},
		"a replay":                     {api.ErrDenied, api.Request{Op: api.Replay, Name: shown, Range: &api.Range{}}},
		"a page of another place":      {api.ErrDenied, api.Request{Op: api.ReadPage, Name: "users/ann", Range: &api.Range{Prefix: shown}}},
		"a replay of another place":    {api.ErrDenied, api.Request{Op: api.Replay, Name: "{other}", Range: &api.Range{Prefix: shown}}},
		"a page with steps":            {api.ErrInvalid, api.Request{Op: api.ReadPage, Name: shown, Range: &api.Range{Prefix: shown}, Steps: []api.Step{own}}},
		"a replay of what it may read": {nil, api.Request{Op: api.Replay, Name: "{r}", Range: &api.Range{Prefix: shown}}},
	} {
		token, _ := Sign(signingKey, Grant{
			Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{own.Name, shown}, Write: []string{own.Name, drop},
			Limits: Limits{ValueBytes: 10, NewNamesPerSecond: 1},
		})
		pass, err := testGate().Enter(token)
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan error, 1)
		guarded{pass: pass, all: empty{}}.Do(c.req, func(res api.Result) { answer <- res.Err })
		if err := <-answer; !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// limitedTo returns a pass that may read everything, and write under the prefixes.
func limitedTo(t *testing.T, limits Limits, write ...string) *Pass {
	token, _ := Sign(signingKey, Grant{Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{""}, Write: write, Limits: limits})
	pass, err := testGate().Enter(token)
	if err != nil {
		t.Fatal(err)
	}
	return pass
}

func commitThrough(objects api.Objects, steps ...api.Step) api.Result {
	answer := make(chan api.Result, 1)
	objects.Do(api.Request{Op: api.Commit, Name: steps[0].Name, Steps: steps}, func(res api.Result) { answer <- res })
	return <-answer
}

func TestEveryAppendCountsAsANewName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := limitedTo(t, Limits{NewNamesPerSecond: 5}, "").Objects(empty{})
		commitThrough(objects, api.Step{Op: api.Put, Name: api.EntryName("{r}/log/", 0)})
		made := 2 // with the counter
		for range 100 {
			if commitThrough(objects, api.Step{Op: api.PutNext, Name: "{r}/count", Entries: "{r}/log/"}).Err == nil {
				made++
			}
		}
		if made != 5 {
			t.Errorf("it made %d names at once", made)
		}
	})
}

// onlySnapshots has one object, and fails whatever could store something.
type onlySnapshots struct{ api.Objects }

func (onlySnapshots) Do(req api.Request, done func(api.Result)) {
	if req.Op != api.Snapshot || req.Payer == 0 {
		done(api.Result{Err: api.ErrFull})
		return
	}
	done(api.Result{Receipt: &api.Receipt{Objects: []api.Object{{Name: "{r}/door", Version: api.Version{1}, Value: []byte("open")}}}})
}

func TestAReadersChecksStoreNothing(t *testing.T) {
	objects := limitedTo(t, Limits{}).Objects(onlySnapshots{})
	check := func(name string, condition api.Condition, match ...byte) api.Step {
		return api.Step{Op: api.Check, Name: "{r}/" + name, If: condition, Match: match}
	}
	if res := commitThrough(objects, check("door", api.IfPresent), check("door", api.IfVersion, 1), check("lock", api.IfAbsent)); res.Err != nil {
		t.Errorf("checks that hold: %v", res.Err)
	}
	for _, s := range []api.Step{check("door", api.IfAbsent), check("door", api.IfVersion, 2), check("lock", api.IfPresent), check("lock", api.IfVersion, 1)} {
		res := commitThrough(objects, check("door", api.IfPresent), s)
		if exists := s.Name == "{r}/door"; res.Err != api.ErrConditionFailed || res.Receipt.Failed != 1 || res.Found != exists || exists != (string(res.Value) == "open") {
			t.Errorf("%+v: %+v", s, res)
		}
	}
}

func TestStepsAreChargedBeforeTheyAreDecoded(t *testing.T) {
	pass := limitedTo(t, Limits{RequestsPerSecond: 1})
	if first, second := pass.AdmitSteps(256), pass.AdmitSteps(256); first != nil || !errors.Is(second, api.ErrUnavailable) {
		t.Errorf("%v, and then %v", first, second)
	}
}

func TestASubjectParsesOneBodyAtATime(t *testing.T) {
	pass := limitedTo(t, Limits{})
	var parsing atomic.Int32
	var all sync.WaitGroup
	for range 50 {
		all.Go(func() {
			err := pass.Parse(1000, func() error {
				defer parsing.Add(-1)
				if parsing.Add(1) > 1 {
					return errors.New("two bodies are being parsed")
				}
				time.Sleep(time.Millisecond)
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestASubjectHasFewSlotsInEachPool(t *testing.T) {
	pass := limitedTo(t, Limits{RequestsPerSecond: 1 << 30})
	for op, want := range map[*operation.Operation]int{operation.List: 4, operation.Replay: 128} {
		got := 0
		for pass.Begin(op, "") == nil {
			got++
		}
		if got != want {
			t.Errorf("%s: %d are under way", op.Name, got)
		}
	}
}

// crowdedPlace has twenty pages of 2,000 objects.
type crowdedPlace struct{ api.Objects }

func (crowdedPlace) Do(req api.Request, done func(api.Result)) {
	page := api.Receipt{Objects: make([]api.Object, 2000), Cursor: api.Cursor{Log: 1}}
	if len(req.Range.After) < 19 {
		page.After = req.Range.After + "x"
	}
	done(api.Result{Receipt: &page})
}

func TestAnOrdinaryTokenReadsAPlaceOfManyPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan error, 1)
		reader := api.PlaceReader{Do: limitedTo(t, Limits{}).Objects(crowdedPlace{}).Do, Name: "{r}/", Prefix: "{r}/"}
		reader.Read(func(_ *api.PlaceState, err error) { ended <- err })
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}

func TestAWithdrawalNeedsOnlyTheRightToWrite(t *testing.T) {
	token, _ := Sign(signingKey, Grant{Subject: "ada", Expires: time.Now().Add(time.Hour), Write: []string{"{r}/own"}, Limits: Limits{ValueBytes: 1}})
	pass, _ := testGate().Enter(token)
	for name, want := range map[string]error{"{r}/own": nil, "{r}/other": api.ErrDenied} {
		for _, req := range []api.Request{
			{Op: api.Delete, Name: name, If: api.IfPresent},
			{Op: api.Put, Name: name, Value: []byte("large")},
			{Op: api.Commit, Name: "{r}/lost", Steps: []api.Step{{Op: api.Put, Name: "{r}/lost"}, {Op: api.Add, Name: name}}},
		} {
			req.Retry = api.Retry{Born: 1, From: 2, Until: 3, Withdraw: true}
			pass.Objects(empty{}).Do(req, func(res api.Result) {
				if !errors.Is(res.Err, want) {
					t.Errorf("operation %d on %s: %v", req.Op, name, res.Err)
				}
			})
		}
	}
}

func TestOrdinaryBurstsOfPagesAndSurveysAreAdmitted(t *testing.T) {
	for _, op := range []*operation.Operation{operation.ReadPage, operation.Spaces} {
		pass := limitedTo(t, Limits{})
		for range 50 {
			if err := pass.Begin(op, ""); err != nil {
				t.Fatal(err)
			}
		}
	}
}
