#!/usr/bin/env bash
# Usage: check.sh MODEL EXPECTED [MACRO[=VALUE]...]
# Searches every state of spec/MODEL.pml. EXPECTED is "pass", or a regular expression for the property
# that a counterexample must violate. An unexpected counterexample is printed.
set -euo pipefail

model=${1:?missing MODEL}.pml
expected=${2:?missing EXPECTED}
shift 2
macros=("${@/#/-D}")

work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cp -r "$(dirname "$0")/." "$work_directory"
cd "$work_directory"

search=(-DSAFETY)
options=(-E -n -m20000 -w24)
if [[ $model == handoff.pml || $model == commit.pml ]]; then
  search=(-DNOFAIR -DNOSTUTTER)
  options+=(-a)
fi
spin "${macros[@]}" -o2 -a "$model"
gcc -O1 -w -DNOREDUCE "${search[@]}" -o pan pan.c
./pan "${options[@]}" >report

if grep -q 'errors: 0' report && ! grep -qE 'not completed|depth too small' report; then
  result=pass
else
  result=$(sed -nE 's/^pan:1: assertion violated (\w+).*/\1/p; s/^pan:1: accept.*/livelock/p' report)
fi
echo "$model $*: ${result:-error}, $(awk '/states, stored/ { print $1 }' report) states"
if [[ ! $result =~ ^($expected)$ ]]; then
  [[ ! -e $model.trail ]] || ./pan -r
  cat report
  echo "expected $expected" >&2
  exit 1
fi
