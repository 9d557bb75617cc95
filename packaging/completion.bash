# Bash completion for canopy. Subcommands and options come from `--help`.

_canopy_list_words() {
  "$@" --help 2>/dev/null | awk '
    /^[^ ]/ { section = $1 }
    /^  [^ ]/ && section != "Positionals:" { gsub(",", "\n", $1); print $1 }'
}

_canopy_complete_word() {
  local command=("$1") words word
  words=$(_canopy_list_words "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep -qxF -- "$word" <<<"$words"; then
      command+=("$word")
      words=$(_canopy_list_words "${command[@]}")
    fi
  done
  if [[ $2 != -* ]]; then words=$(sed '/^-/d' <<<"$words"); fi
  if [[ $3 == --config ]]; then words=; fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}

complete -o default -F _canopy_complete_word canopy
