# shellcheck shell=bash
_complete_wintrail() {
  mapfile -t COMPREPLY < <("$1" complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _complete_wintrail wintrail
