#!/bin/bash
# With a prefix of one's own, docs/install.md's `export` line tells "the tools where it is", and each package builds as shown (L39).
# Trigger: build the Go, Rust and Python packages with only that line. None of them asks pkg-config.
# The control adds CPATH and LIBRARY_PATH.
root=$PWD home=$(mktemp -d)
trap 'chmod -R u+w "$home"; rm -rf "$home"' EXIT
if [ -e /usr/include/spanclock ] || [ -e /usr/local/include/spanclock ]; then echo "the library is installed"; exit 2; fi
line=$(grep -m1 '^export PATH=' docs/install.md) || exit 2
prefix=$home/.local
mkdir -p "$prefix/lib/pkgconfig" && cp -r include "$prefix" && cp -a build/lib/libspanclock.so* "$prefix/lib" || exit 2
sed 's|@include_from_lib@|../include|; s|@PROJECT_VERSION@|0|' packaging/spanclock.pc.in > "$prefix/lib/pkgconfig/spanclock.pc"
cp -r bindings "$home" && cd "$home" || exit 2
unset CPATH LIBRARY_PATH
eval "${line//\~/$home}"
[ "$1" != control ] || export CPATH=$prefix/include LIBRARY_PATH=$prefix/lib
# shellcheck disable=SC2046  # the flags are several words
cc "$root/examples/stamp.c" $(pkg-config --cflags --libs spanclock) || exit 2
mkdir bindings/rust/examples && echo 'fn main() { let _ = spanclock::Clock::open(None); }' > bindings/rust/examples/app.rs
failed=
(cd bindings/go && GOCACHE=$home/cache GOFLAGS=-buildvcs=false go build .) || failed+=" Go"
(cd bindings/rust && cargo build --offline -q --example app 2>&1 | grep -E 'lspanclock$|^error'; exit "${PIPESTATUS[0]}") || failed+=" Rust"
(cd bindings/python && python3 setup.py -q build_ext) || failed+=" Python"
echo "C builds; these don't:${failed:- none}"
[ -z "$failed" ]
