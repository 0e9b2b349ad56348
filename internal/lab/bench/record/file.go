package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"

	"github.com/theseus-mem/theseus/internal/lab/history"
)

// header changes whenever an older file would be misread.
const header = "theseus bench record 8\n"

// Save writes the run to path, which appears only once it is whole.
func (r *Run) Save(path string) error {
	f, err := os.Create(path + ".part")
	if err != nil {
		return err
	}
	if err := errors.Join(history.Pack(f, header, r), f.Close()); err != nil {
		return err
	}
	return os.Rename(path+".part", path)
}

// Open reads a saved run from a path or an http URL.
func Open(ctx context.Context, source string) (*Run, error) {
	in, err := open(ctx, source)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	run := new(Run)
	if err := history.Unpack(in, header, run); err != nil {
		return nil, fmt.Errorf("%s is not a result of bench load or bench host: %w", source, err)
	}
	return run, nil
}

func open(ctx context.Context, source string) (io.ReadCloser, error) {
	if !strings.HasPrefix(source, "http://") && !strings.HasPrefix(source, "https://") {
		return os.Open(source)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s: %s", source, response.Status)
	}
	return response.Body, nil
}

// Merge joins the records of one run's machines.
func Merge(runs ...*Run) (*Run, error) {
	all := &Run{Workload: new(*runs[0].Workload), Start: runs[0].Start, System: runs[0].System}
	var timed, untimed []history.History
	for i, run := range runs {
		// Only load machines ask the cluster which regions it chose for its data.
		w := *run.Workload
		if len(w.DataRegions) == 0 {
			w.DataRegions = all.Workload.DataRegions
		} else if len(all.Workload.DataRegions) == 0 {
			all.Workload.DataRegions = w.DataRegions
		}
		if !run.Start.Equal(all.Start) || !reflect.DeepEqual(&w, all.Workload) {
			return nil, fmt.Errorf("files 1 and %d are of different runs: their workloads or start times differ", i+1)
		}
		if len(run.Loads)+len(run.Arrivals)+len(run.ReadBacks) > 0 {
			if all.Sample != 0 && all.Sample != run.Sample {
				return nil, fmt.Errorf("file %d sampled one object in %d, and an earlier one in %d", i+1, run.Sample, all.Sample)
			}
			all.Sample = run.Sample
			timed, untimed = append(timed, run.Timed), append(untimed, run.Untimed)
		}
		all.Loads = append(all.Loads, run.Loads...)
		all.Rooms = append(all.Rooms, run.Rooms...)
		all.Arrivals = append(all.Arrivals, run.Arrivals...)
		all.ReadBacks = append(all.ReadBacks, run.ReadBacks...)
		all.Machines = append(all.Machines, run.Machines...)
		all.Hosts = append(all.Hosts, run.Hosts...)
	}
	all.Timed, all.Untimed = history.Merge(timed...), history.Merge(untimed...)
	return all, nil
}

// History is every recorded operation, with the names of the hot objects.
func (r *Run) History() history.History {
	h := history.Merge(r.Timed, r.Untimed)
	h.Names = map[uint64]string{}
	for object := r.Workload.Objects; object < r.Workload.AllObjects(); object++ {
		h.Names[uint64(object)] = r.Workload.ObjectName(object)
	}
	return h
}
