package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/textfile"
	"github.com/theseus-mem/theseus/workloads"
)

// Changes are made to a file as it is read, in this order.
type Changes struct {
	Scale    float64       // zero leaves it
	Set      []string      // key=value, where a key may be a path such as hot.0.writers
	Duration time.Duration // zero leaves it
	Calm     bool
}

// Read reads the file at path, or else the built-in workload of that name.
func Read(path string, changes Changes) (*Workload, error) {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		if text, err = workloads.Files.ReadFile(strings.TrimSuffix(path, ".json") + ".json"); err != nil {
			builtIn, _ := fs.Glob(workloads.Files, "*.json")
			err = fmt.Errorf("%s is neither a file nor a built-in workload (%s)", path, strings.Join(builtIn, ", "))
		}
	}
	if err != nil {
		return nil, err
	}
	w, err := Parse(text, changes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload from its text.
func Parse(text []byte, changes Changes) (*Workload, error) {
	if changes.Scale < 0 || changes.Duration < 0 {
		return nil, errors.New("neither the scale nor the duration can be negative")
	}
	w, err := decode(text)
	if err != nil {
		return nil, err
	}
	if changes.Scale > 0 && changes.Scale != 1 { // scaling also rounds the servers up
		w.scale(changes.Scale)
	}
	for _, setting := range changes.Set {
		if w, err = w.with(setting); err != nil {
			return nil, fmt.Errorf("setting %s: %w", setting, err)
		}
	}
	if changes.Duration > 0 {
		w.Duration = changes.Duration.Seconds()
	}
	if changes.Calm {
		w.Events = nil
	}
	return w, w.validate()
}

func decode(text []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	w := new(Workload)
	if err := decoder.Decode(w); err != nil {
		return nil, err
	}
	if decoder.More() {
		return nil, errors.New("there is text after the workload")
	}
	return w, nil
}

func (w *Workload) scale(factor float64) {
	times := func(n, least int) int { return max(least, int(math.Round(float64(n)*factor))) }
	w.Servers = times(w.Servers, max(2*len(w.Regions), w.Replicas))
	for i, room := range w.Rooms {
		w.Rooms[i].Count = times(room.Count, 1)
	}
	if w.OnlyRooms() {
		return
	}
	w.Clients = times(w.Clients, len(w.Regions))
	w.Objects = times(w.Objects, 1)
	w.Rate *= factor
}

// with makes the change in the JSON, so that keys are spelled and checked as in a file.
func (w *Workload) with(setting string) (*Workload, error) {
	key, text, ok := strings.Cut(setting, "=")
	if !ok {
		return nil, errors.New("want key=value")
	}
	var tree, value any
	if json.Unmarshal([]byte(text), &value) != nil {
		value = text
	}
	whole, err := json.Marshal(w)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(whole, &tree); err != nil {
		return nil, err
	}
	if tree, err = replace(tree, strings.Split(key, "."), value); err != nil {
		return nil, err
	}
	if whole, err = json.Marshal(tree); err != nil {
		return nil, err
	}
	return decode(whole)
}

func replace(tree any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch node := tree.(type) {
	case map[string]any:
		node[path[0]], err = replace(node[path[0]], path[1:], value)
		return node, err
	case []any:
		if i, bad := strconv.Atoi(path[0]); bad == nil && i >= 0 && i < len(node) {
			node[i], err = replace(node[i], path[1:], value)
			return node, err
		}
	}
	return nil, fmt.Errorf("there is no %q there", path[0])
}
