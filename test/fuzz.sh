#!/usr/bin/env bash
# Runs every fuzz test in turn.   usage: test/fuzz.sh [TIME_EACH [NAME_PATTERN]]
# An input that fails is left in its package's testdata/fuzz, where go test repeats it.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
failed=0
while IFS=: read -r file name; do
  name=${name#func } package=./$(dirname "$file")
  [[ $name =~ ${2:-.} ]] || continue
  if output=$(go test "$package" -run '^$' -fuzz "^$name\$" -fuzztime "${1:-10s}" 2>&1); then
    echo "ok    $package $name $(grep -o 'execs: [0-9]*' <<<"$output" | tail -1)"
  else
    printf 'FAIL  %s %s\n%s\n' "$package" "$name" "$output"
    failed=1
  fi
done < <(grep -ro --include='*_test.go' '^func Fuzz[A-Za-z0-9_]*' client cmd internal | sort)
exit $failed
