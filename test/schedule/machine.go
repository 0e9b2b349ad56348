package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"time"
)

// allowedCPUs lists the cores that this process may use. Only Linux says which they are.
func allowedCPUs() (cpus []int) {
	status, _ := os.ReadFile("/proc/self/status")
	list := fmt.Sprint("0-", runtime.NumCPU()-1)
	if m := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status); m != nil {
		list = string(m[1])
	}
	for span := range strings.SplitSeq(list, ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // a lone number has no last
		for cpu := first; cpu <= max(first, last); cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

func cpuList(cpus []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
}

// works returns a prefix for commands, or nothing if it can't be used here.
func works(prefix ...string) []string {
	if out, err := exec.Command(prefix[0], append(prefix[1:], "true")...).CombinedOutput(); err != nil || len(out) > 0 {
		return nil
	}
	return prefix
}

// ownMounts returns a prefix that gives a job mounts of its own. Otherwise a namespace that is made beside it would
// copy its volumes, and keep them alive after it has cut their power.
//
// The job also gets an empty /dev/shm, unless the run needs something there. Each dead server leaves two files in it, and each start reads them all.
func ownMounts() []string {
	apart := []string{"unshare", "--mount", "--propagation", "private"}
	here, _ := os.Getwd()
	if !strings.Contains(here+strings.Join(os.Environ(), " "), "/dev/shm") {
		if empty := works(append(apart, "sh", "-c", `mount -t tmpfs tmpfs /dev/shm && exec "$@"`, "sh")...); empty != nil {
			return empty
		}
	}
	return works(apart...)
}

// theft notices when a virtual machine's host takes its cores away, which makes jobs miss their deadlines.
type theft struct {
	stolen, all int64 // ticks, at the last sample
	sampled     time.Time
	peak        float64
}

// lately returns the share of the time that is being stolen. It rises within five seconds, and halves in half a minute.
func (t *theft) lately() float64 {
	if time.Since(t.sampled) >= 5*time.Second {
		stat, _ := os.ReadFile("/proc/stat")
		var user, nice, system, idle, wait, irq, soft, stolen int64
		_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &wait, &irq, &soft, &stolen)
		all := user + nice + system + idle + wait + irq + soft + stolen
		if t.all > 0 && all > t.all {
			t.peak = max(0.89*t.peak, float64(stolen-t.stolen)/float64(all-t.all))
		}
		t.stolen, t.all, t.sampled = stolen, all, time.Now()
	}
	return t.peak
}
