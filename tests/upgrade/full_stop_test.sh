#!/usr/bin/env bash
# Loads a cluster of an earlier release, upgrades it by the steps in CHANGELOG.md, and runs the
# examples of that release's manual against the result. Each program must refuse the other. Needs root.
# Usage: full_stop_test.sh OLD_PROGRAM OLD_DOCS_DIRECTORY NEW_BUILD_DIRECTORY
set -euo pipefail
export CANOPY_SHARDS_PER_SERVER=1  # The default depends on the number of cores.
repository=$(realpath "$(dirname "$0")/../..")
old_program=$(realpath "$1")
old_docs=$(realpath "$2")
new_build=$(realpath "$3")
work_directory=$(mktemp -d)
cd "$work_directory"
mkdir bin
PATH=$PWD/bin:$PATH
export CANOPY_CONFIG=$PWD/old-cluster/client.toml

clean_up() {
  local exit_code=$?
  if mountpoint -q mount; then fusermount3 -uz mount; fi
  for cluster in ./*-cluster; do canopy cluster down "$cluster"; done
  if ((exit_code != 0)); then tail -n 4 ./*-cluster/server-*/log; fi
  rm -rf "$work_directory"
}
trap clean_up EXIT

describe_tree() {
  find mount/files -mindepth 1 -printf '%p %i %M %n %s %T@ %l\n' | sort
  find mount/files -type f | sort | xargs sha256sum
  getfattr -d mount/files/large
}

# Prints the first matching code block. Arguments: a page of the old manual, a language, a pattern.
extract_example() {
  awk -v fence='```'"$2" -v pattern="${3:-.}" '
    /^```/ && block ~ pattern { printf "%s", block; exit }
    /^```/ { is_selected = $0 == fence; block = ""; next }
    is_selected { block = block $0 "\n" }' "$old_docs/$1"
}

# Arguments: a page, and an optional pattern. The example runs in the work directory.
run_example() {
  extract_example "$1" sh "${2:-}" | sed -E "/cluster up|^export/d; s|/mnt/canopy|mount|; s|DIR|old-cluster|g
    s#/(tmp|backups|shared)/##g; s|generate task-directories|& --root /example ${workload_options[*]}|" | bash -ex >/dev/null
}

# Argument: the program that the running cluster must refuse.
expect_refusal() { { "$1" fs stat / 2>&1 || true; } | grep 'protocol version mismatch'; }

workload_options=(--seconds 6 --clients 2000 --rate 2000 --files 200000 --bursts 1 --burst-rate 10000 --burst-seconds 2)
ln -s "$old_program" bin/canopy
canopy cluster up old-cluster --servers 4
mkdir -m 700 objects mount
canopy mount mount --data-directory objects
mkdir -p mount/files/pinned mount/projects/lab
canopy subtree pin /files/pinned --to 2
cp -a "$old_docs" mount/files/pinned
seq 100000 >mount/files/large
setfattr -n user.origin -v old mount/files/large
ln mount/files/large mount/files/pinned/link
ln -s large mount/files/symlink
for key in valid revoked; do canopy key issue "$key" --keys old-cluster/keys --output "$key"; done
canopy key revoke revoked --keys old-cluster/keys
canopy bench generate task-directories old-workload --root /old "${workload_options[@]}"
canopy bench replay old-workload >/dev/null
describe_tree >expected-tree
has_policies=$([[ $(canopy --version) == "canopy 0.1."* ]] && echo false || echo true)
if "$has_policies"; then env -C mount "$repository/tests/data/write_policy_tree.sh" canopy; fi
expect_refusal "$new_build/bin/canopy"

canopy key list --keys old-cluster/keys
fusermount3 -u mount
canopy backup create old-backup
canopy cluster down old-cluster
ln -sf "$new_build/bin/canopy" bin/canopy
canopy cluster up old-cluster
timeout 60 bash -c 'until canopy status | grep "health: healthy"; do sleep 1; done'
canopy fsck --data-directory objects
canopy mount mount --data-directory objects

describe_tree | diff expected-tree -
if "$has_policies"; then env -C mount "$repository/tests/data/check_policy_tree.sh" canopy; fi
expect_refusal "$old_program"
canopy bench verify old-workload
canopy backup verify old-backup
canopy subtree unpin /files/pinned
canopy fs stat / --config valid/client.toml >/dev/null
{ canopy fs stat / --config revoked/client.toml 2>&1 || true; } | grep 'revoked'

export CPATH=$repository/include PYTHONPATH=$repository/python
export {LD_,}LIBRARY_PATH="$new_build/packaging"
printf '#include <%s>\n' canopy/client.h system_error >example.cpp
printf '#include <%s>\n' canopy/canopy.h err.h stdio.h >example.c
for language in cpp c; do
  printf 'int main() {\n%s\n}\n' "$(extract_example client-api.md "$language")" >>"example.$language"
  gcc -w -std=c++20 "example.$language" -o example -lcanopy -lstdc++
  env -C old-cluster ../example
done
extract_example client-api.md python | python3 -B
run_example security.md
run_example monitoring.md
for page in benchmarks.md checking-histories.md; do
  rm -rf workload history.tsv
  run_example "$page"
done
fusermount3 -u mount
run_example mount.md
canopy cluster up new-cluster --servers 3
run_example backup.md
run_example backup.md get_cluster_id
describe_tree | diff expected-tree -
echo "the upgraded cluster has all data and runs the examples of the old manual"
