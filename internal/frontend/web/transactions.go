package web

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

const commitRoute = "POST /v1/commit"

func (d *Frontend) commit(w http.ResponseWriter, r *http.Request) error {
	if err := checkUnconditional(r); err != nil {
		return err
	}
	parse := func(body []byte) (api.ParsedCommit, error) { return api.ParseCommit(spaceOf(r), body) }
	return withJSON(d, w, r, parse, func(req api.ParsedCommit) error {
		res, answered := d.change(w, r, req.Request)
		if answered {
			return nil
		} else if res.StepFailed() {
			return d.stepFailed(w, r, req.AsWritten[res.Receipt.Failed], req.Steps[res.Receipt.Failed].Name, res)
		} else if res.Err == nil {
			writeJSON(w, http.StatusOK, api.DescribeCommit(res.Version, res.Receipt.Totals))
		}
		return res.Err
	})
}

func (d *Frontend) stepFailed(w http.ResponseWriter, r *http.Request, step int, name string, res api.Result) error {
	found := api.Object{Name: name, Deleted: true}
	if res.Found {
		found = api.Object{Name: name, Version: res.Version, Value: res.Value, TTL: res.TTL}
	}
	status, body := problemOf(fmt.Errorf("step %d, on %.80q: %w; nothing was changed", step, api.Plain(name), res.Err))
	return d.writeValues(w, r, status, struct {
		explained
		api.FailedStepJSON
	}{body, api.FailedStepJSON{Step: step, Current: describe(found)}})
}

func describe(o api.Object) api.ObjectJSON {
	out := api.Describe(api.Plain(o.Name), o.Version).WithState(o.Value, o.Deleted)
	if o.TTL > 0 {
		out.TTL = max(o.TTL.Milliseconds(), 1)
	}
	return out
}

func (d *Frontend) getSnapshot(w http.ResponseWriter, r *http.Request) error {
	names := r.URL.Query()[repeatable]
	if err := checkUnversioned(r, repeatable); err != nil || len(names) == 0 {
		return cmp.Or(err, fmt.Errorf("%w: name the objects, as in ?name={room}/lamp&name={room}/door", api.ErrInvalid))
	}
	return d.snapshot(w, r, names)
}

// postSnapshot is for names that don't fit in a URL.
func (d *Frontend) postSnapshot(w http.ResponseWriter, r *http.Request) error {
	if err := checkUnversioned(r); err != nil {
		return err
	}
	return withJSON(d, w, r, api.ParseNames, func(names []string) error { return d.snapshot(w, r, names) })
}

func (d *Frontend) snapshot(w http.ResponseWriter, r *http.Request, names []string) (err error) {
	for i := range names {
		if names[i], err = qualify(r, names[i]); err != nil {
			return err
		}
	}
	objects, _, err := frontend.Snapshot(passOf(r).Objects(d.backend), names)
	if err != nil {
		return err
	}
	var answer struct {
		Objects []api.ObjectJSON `json:"objects"`
	}
	for i, o := range objects {
		if slices.Index(names, o.Name) == i { // or one value could be asked for hundreds of times
			answer.Objects = append(answer.Objects, describe(o))
		}
	}
	return d.writeValues(w, r, http.StatusOK, answer)
}

// writeValues is writeJSON for a body that may be large, and so is charged while the client takes it.
func (d *Frontend) writeValues(w http.ResponseWriter, r *http.Request, status int, body any) error {
	var encoded bytes.Buffer
	json.NewEncoder(&encoded).Encode(body)
	account := d.budget.Open().Bill(passOf(r))
	if !account.TakeForReply(encoded.Len()) {
		return frontend.ErrBusy
	}
	defer account.Give(encoded.Len())
	beginJSON(w, status)
	_ = account.AwaitClient(http.NewResponseController(w).SetWriteDeadline, func() error { // a failure means that the client has gone
		_, err := w.Write(encoded.Bytes())
		return err
	})
	return nil
}
