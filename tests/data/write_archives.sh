#!/usr/bin/env bash
# Writes format-FORMAT_VERSION.tar.xz and release-RELEASE.tar.xz into this directory. Never run it for
# a released format; see "Compatibility" in docs/disk-format.md. Needs what write_release_data.sh needs.
# Usage: write_archives.sh BUILD_DIRECTORY FORMAT_VERSION RELEASE
set -euo pipefail
data_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

"$1/bin/canopy_stored_cluster" "$work_directory/format-$2"
"$data_directory/write_release_data.sh" "$1/bin/canopy" "$work_directory/release-$3"
cd "$work_directory"
options=(--sort=name --owner=0 --group=0 --numeric-owner -cJf)
tar --mtime=@0 "${options[@]}" "$data_directory/format-$2.tar.xz" "format-$2"
# A mount compares the exact mtimes of objects with those in their inodes.
tar --format=posix "${options[@]}" "$data_directory/release-$3.tar.xz" "release-$3"
