#!/usr/bin/env bash
# Builds the Debian package, unpacks it outside the checkout, and uses each of its parts.
# Usage: package_test.sh BUILD_DIRECTORY
set -euxo pipefail
export CANOPY_SHARDS_PER_SERVER=1  # The default depends on the number of cores.

test_directory=$(dirname "$(realpath "$0")")
consumer_source=$test_directory/consumer
work_directory=$(mktemp -d)
clean_up() {
  if [[ -d $work_directory/cluster ]]; then canopy cluster down "$work_directory/cluster"; fi
  rm -rf "$work_directory"
}
trap clean_up EXIT

cpack --config "$1/CPackConfig.cmake" -B "$work_directory"
cd "$work_directory"
dpkg-deb --field canopy_*.deb Depends | grep libssl3
dpkg-deb --extract canopy_*.deb root
prefix=$PWD/root/usr
PATH=$prefix/bin:$PATH
library_directory=$prefix/lib/$(c++ -print-multiarch)

[[ -s $prefix/share/doc/canopy/copyright && $(file "$prefix/bin/canopy") != *'not stripped'* ]]
dpkg-deb --info canopy_*.deb prerm | grep 'disable --now canopy-server'

python3 "$test_directory/check_links.py" "$prefix/share/doc/canopy"
sed -n 's|^Documentation=file:|root|p' "$prefix"/lib/systemd/system/* | xargs ls

canopy cluster up cluster
cmake -S "$consumer_source" -B consumer -G Ninja -DCMAKE_PREFIX_PATH="$prefix"
cmake --build consumer
consumer/consumer cluster/client.toml /cmake
read -ra flags < <(PKG_CONFIG_PATH=$library_directory/pkgconfig pkg-config --cflags --libs canopy)
c++ -std=c++20 "$consumer_source/consumer.cc" "${flags[@]}"
LD_LIBRARY_PATH=$library_directory ./a.out cluster/client.toml /cmake/pkg-config
canopy fs stat /cmake/pkg-config --config cluster/client.toml
canopy cluster down cluster

# Each example is valid up to its missing keys.
check_example() {
  local message
  message=$(! canopy "${@:2}" --config "$prefix/share/doc/canopy/examples/$1.toml" 2>&1)
  [[ $message == *examples/keys/* ]]
}
check_example server server run
check_example controller controller run
check_example client status

sed -i "s|=/usr/bin/|=$prefix/bin/|" "$prefix"/lib/systemd/system/*
unit_problems=$(systemd-analyze verify "$prefix"/lib/systemd/system/* 2>&1)
[[ $unit_problems != *canopy* ]]

# shellcheck source=packaging/completion.bash
source "$prefix/share/bash-completion/completions/canopy"
COMP_WORDS=(canopy server und) COMP_CWORD=2
_canopy_complete_word canopy und server
[[ ${COMPREPLY[*]} == undrain ]]
COMP_WORDS=(canopy server restart 3 --com) COMP_CWORD=4
_canopy_complete_word canopy --com 3
[[ ${COMPREPLY[*]} == --command ]]

canopy-demo
[[ -s demo-report.html ]]
