package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
)

const (
	sharedMemory = "/dev/shm"
	ampleKB      = 64 << 20
)

// makeScratch returns a new folder in memory, or nothing if the machine can't spare that.
//
// A disk that stalls for seconds does so for every server of every cluster at once, which no test allows for.
// See journal/bugs/ci-shared-disk-stalls.md.
func makeScratch() string {
	memory, _ := os.ReadFile("/proc/meminfo")
	room, _ := exec.Command("df", "-k", "--output=avail", sharedMemory).Output()
	if min(numberAfter("MemAvailable:", memory), numberAfter("Avail", room)) < ampleKB {
		return ""
	}
	dir, err := os.MkdirTemp(sharedMemory, "ci")
	if err != nil {
		return ""
	}
	program := filepath.Join(dir, "program") // tests run what they build there
	if os.WriteFile(program, []byte("#!/bin/sh\n"), 0o700) != nil || works(program) == nil {
		os.RemoveAll(dir)
		return ""
	}
	return dir
}

func numberAfter(label string, text []byte) (n int) {
	if m := regexp.MustCompile(label + `\s+(\d+)`).FindSubmatch(text); m != nil {
		n, _ = strconv.Atoi(string(m[1]))
	}
	return n
}

// keepsToDisk reports whether a job's files stay on the machine's disk, even if there is scratch memory.
// Those that only compute have no deadlines, the store's tests are about files, and an overload must meet a real disk.
func (j job) keepsToDisk() bool { return j.computes || j.manner == alone || j.name == "units" }
