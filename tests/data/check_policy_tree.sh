#!/usr/bin/env bash
# Uses and changes what write_policy_tree.sh has written, possibly with an earlier release, and
# checks each result. The working directory is the top of a mount. Needs root.
# Usage: check_policy_tree.sh CANOPY
set -Eeuo pipefail
canopy=$1
export LC_ALL=C
trap 'echo "${BASH_SOURCE[0]}:$LINENO: failed: $BASH_COMMAND" >&2' ERR

# Arguments: the expected output, with spaces for its newlines, then a command.
expect_output() {
  local actual
  actual=$("${@:2}" | paste -sd ' ')
  [[ $actual == "$1" ]] && return
  echo "'${*:2}' printed '$actual', expected '$1'" >&2
  return 1
}

# Arguments: a part of the expected error message, then a command.
expect_failure() {
  local output
  if ! output=$("${@:2}" 2>&1) && [[ $output == *"$1"* ]]; then return; fi
  echo "'${*:2}' printed '$output', expected a failure with '$1'" >&2
  return 1
}

run_as_user() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
list_trash() { "$canopy" trash list "$1" --json | jq -r .path; }
restore_paths() { for path in "$@"; do "$canopy" trash restore "$path" >/dev/null; done; }
get_usage() { "$canopy" quota get "$1" --json | jq '.files, .bytes'; }

# Arguments: a quota root, and its expected file count and byte count.
wait_for_usage() {
  for _ in {1..600}; do
    if expect_output "$2" get_usage "$1" 2>/dev/null; then return; fi
    sleep 0.1
  done
  expect_output "$2" get_usage "$1"
}

check_links() {
  echo appended >>links/2/many-11
  for index in {0..10}; do
    expect_output "many appended" cat "links/$((index % 3))/many-$index"
    rm "links/$((index % 3))/many-$index"
    expect_output $((11 - index)) stat -c %h links/2/many-11
  done
  mv links/2/many-11 links/1/last
  expect_output "many appended" cat links/1/last
  ln links/2/survivor links/0/survivor
  mv links/0/renamed links/1/renamed
  mv links/2/directory links/0/directory
  rm links/0/{nested,symlink}
  expect_output "2 1 1 1" stat -c %h links/2/survivor links/1/{renamed,symlink} links/0/directory/child/file
  expect_output "survivor renamed nested" cat links/0/survivor links/1/renamed links/0/directory/child/file
  rm -r links/1/{last,renamed,symlink} links/?/survivor links/0/directory
}

check_trash() {
  restore_paths /trash/{tree,link,symlink,file,remote/file,emptied/file} /disabled-trash/file
  expect_output "3 3 3" stat -c %h trash/link trash/tree/link links/2/outside
  expect_output "outside trash/file" cat trash/tree/link trash/symlink
  for path in trash/{,remote/,emptied/,tree/,tree/child/}file disabled-trash/file; do
    expect_output "$path" cat "$path"
  done
  [[ -d trash/tree/child/empty ]]

  restore_paths /trash/versions
  "$canopy" trash restore /trash/versions --to /trash/first-version >/dev/null
  "$canopy" trash restore /trash/replaced --to /trash/original >/dev/null
  expect_output "version 1 version 2 trash/replaced replacement" \
    cat trash/{first-version,versions,original,replaced}

  # The purge of one removed name keeps the file for the other.
  "$canopy" trash purge /trash/both-names >/dev/null
  restore_paths /trash/remote/both-names /trash/{,remote/}by-users
  expect_output "1 2" stat -c %h trash/remote/{both-names,by-users}
  expect_output "trash/both-names trash/by-users" cat trash/remote/{both-names,by-users}

  # The stored policies apply to new removals, also in a restored directory.
  rm trash/{existing,remote/file,tree/child/file} disabled-trash/file
  expect_output "/trash/existing /trash/own-period/file /trash/remote/file /trash/tree/child/file" \
    list_trash /trash
  expect_output "" list_trash /disabled-trash
  for path in /trash/{remote,own-period}; do "$canopy" trash status "$path" --json; done |
    expect_output "3650 3600" jq .days
  "$canopy" trash purge /trash >/dev/null
  expect_output "" list_trash /trash
}

check_quotas() {
  expect_failure "Disk quota exceeded" touch quota/full/3
  # A file counts once, as long as it has a name in the tree, through whichever name it grows.
  rm quota/file quota/full/2
  head -c 5 /dev/zero >>links/1/shared
  wait_for_usage /quota "5 1235"
  rm quota/remote/{link,shared}
  wait_for_usage /quota "3 30"
  wait_for_usage /quota/full "1 30"
  touch quota/full/3
}

check_seal() {
  expect_failure "Read-only file system" rm sealed/remote/link
  expect_failure "Read-only file system" truncate -s 0 sealed/file
  "$canopy" subtree unseal /sealed >/dev/null
  echo appended >>sealed/file
  rm sealed/file
  expect_output "sealed appended" cat sealed/remote/link
}

check_acls() {
  expect_failure "Permission denied" run_as_user 4002 cat acl/denied
  expect_output denied run_as_user 4001 cat acl/denied
  expect_output "4003 5003" stat -c '%u %g' acl/denied
  touch acl/new
  expect_output "$(getfacl -nc acl/inherited | paste -sd ' ')" getfacl -nc acl/new
}

check_links
check_trash
check_quotas
check_seal
check_acls
