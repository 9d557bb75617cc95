#!/usr/bin/env bash
# Loads a cluster of an earlier release, upgrades it by the steps in CHANGELOG.md, and runs the
# examples of that release's manual and the features of this one on the result. Each program must refuse
# the other. With `kill`, the old mount and cluster die while a file is being written. Needs root.
# Usage: full_stop_test.sh OLD_PROGRAM OLD_DOCS_DIRECTORY NEW_BUILD_DIRECTORY [kill]
set -Eeuo pipefail
trap 'echo "${BASH_SOURCE[0]}:$LINENO: failed: $BASH_COMMAND" >&2' ERR
export CANOPY_SHARDS_PER_SERVER=1  # The default depends on the number of cores.
repository=$(realpath "$(dirname "$0")/../..")
old_program=$(realpath "$1")
old_docs=$(realpath "$2")
new_build=$(realpath "$3")
stop_mode=${4:-}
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

verify_old_data() {
  describe_tree | diff expected-tree -
  seq 2000 | cmp - mount/unsettled
  echo 2001 >>mount/unsettled
  seq 2001 | cmp - mount/unsettled
  if "$has_policies"; then env -C mount "$repository/tests/data/check_policy_tree.sh" canopy; fi
}

# Argument: the program that the running cluster must refuse.
expect_refusal() { { "$1" fs stat / 2>&1 || true; } | grep 'protocol version mismatch'; }

workload_options=(--seconds 6 --clients 2000 --rate 2000 --files 200000 --bursts 1 --burst-rate 10000 --burst-seconds 2)
ln -s "$old_program" bin/canopy
canopy cluster up old-cluster --servers 4
mkdir -m 700 objects mount
canopy mount mount --data-directory objects --foreground &
old_mount_pid=$!
timeout 60 bash -c 'until mountpoint -q mount; do sleep 0.1; done'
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
exec {open_file}>mount/unsettled
seq 1000 >&"$open_file"
if [[ $stop_mode == kill ]]; then
  canopy backup create old-backup
  seq 1001 2000 >&"$open_file"
  mapfile -t cluster_pids < <(awk 1 old-cluster/{server,controller}-*/pid)
  kill -KILL "$old_mount_pid" "${cluster_pids[@]}"
  exec {open_file}>&-
  fusermount3 -uz mount
else
  seq 1001 2000 >&"$open_file"
  exec {open_file}>&-
  fusermount3 -u mount
  canopy backup create old-backup
fi
canopy cluster down old-cluster
cp -a objects old-objects
ln -sf "$new_build/bin/canopy" bin/canopy
canopy cluster up old-cluster
timeout 60 bash -c 'until canopy status | grep "health: healthy"; do sleep 1; done'
canopy fsck --data-directory objects
canopy mount mount --data-directory objects
timeout 60 bash -c 'while canopy status | grep "link migration"; do sleep 1; done'

verify_old_data
expect_refusal "$old_program"
canopy bench verify old-workload
canopy backup verify old-backup
canopy subtree unpin /files/pinned
canopy fs stat / --config valid/client.toml >/dev/null
{ canopy fs stat / --config revoked/client.toml 2>&1 || true; } | grep 'revoked'

# The old headers and Python package must work with the new library. That of 0.1 had another name.
checkout=$("$has_policies" && dirname "$old_docs" || echo "$repository")
export CPATH=$checkout/include PYTHONPATH=$checkout/python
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
fusermount3 -u mount
canopy cluster down new-cluster
mv -T objects/canopy-* "objects/$(ls old-objects)"

export CANOPY_CONFIG=$PWD/old-cluster/client.toml
"$repository/tests/upgrade/use_new_features.sh"
canopy cluster down old-cluster

# The old release's backup, with the contents of its time.
canopy cluster up restored-cluster --servers 3 --shards-per-server 2
export CANOPY_CONFIG=$PWD/restored-cluster/client.toml
canopy backup restore old-backup
cluster_id=$(openssl x509 -in restored-cluster/keys/ca.crt -noout -subject -nameopt RFC2253 | sed 's/.*O=//')
rm -r objects
mv old-objects objects
mv -T objects/canopy-* "objects/canopy-$cluster_id"
canopy fsck --data-directory objects --settle
canopy mount mount --data-directory objects
timeout 60 bash -c 'while canopy status | grep "link migration"; do sleep 1; done'
verify_old_data
canopy fsck --data-directory objects
echo "the upgraded cluster and the old backup have all data, and the old examples and the new features work"
