#!/usr/bin/env bash
# Builds a release into FOLDER, by default dist/VERSION. It publishes nothing. Needs Go and npm.
#
#   deploy/release.sh 0.1.0 [FOLDER]
set -euo pipefail
version=${1:-}
[[ $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]] || { echo "usage: $0 VERSION [FOLDER], with a version such as 0.1.0" >&2; exit 1; }
root=$(cd "$(dirname "$0")/.." && pwd)
out=${2:-$root/dist/$version}
[ -z "$(ls -A "$out" 2>/dev/null)" ] || { echo "$out is not empty" >&2; exit 1; }
mkdir -p "$out" && out=$(cd "$out" && pwd)
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT

for platform in linux/amd64 linux/arm64 darwin/amd64 darwin/arm64; do
	GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=0 go build -C "$root" -tags production -trimpath -o "$work/theseus" \
		-ldflags "-X github.com/theseus-mem/theseus/internal/server.version=v$version" ./cmd/theseus
	tar -czf "$out/theseus-$version-${platform/\//-}.tar.gz" -C "$work" theseus -C "$root" deploy/theseus.service deploy/several.conf deploy/sysctl.conf deploy/alerts.yml
done

# Both packages are npm tarballs; Unity installs one with "Add package from tarball".
# They are packed from a copy, so that setting the version leaves the checkout alone.
tar -c -C "$root/sdk" --exclude node_modules --exclude dist typescript csharp | tar -x -C "$work"
(cd "$work/typescript" && npm ci --silent && npm pkg delete scripts) # it is built now, and npm warns of a package's scripts
for package in typescript csharp; do
	(cd "$work/$package" && npm pkg set version="$version" && npm pack --silent --pack-destination "$out" >/dev/null)
done

cd "$out"
sums=$(shasum -a 256 -- *)
echo "$sums" | tee SHA256SUMS
