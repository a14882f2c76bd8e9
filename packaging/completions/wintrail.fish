function __complete_wintrail
    set --local words (commandline --tokenize --cut-at-cursor --current-process)
    set --local prefix (commandline --cut-at-cursor --current-token)
    wintrail complete -- $words[2..] "$prefix" 2>/dev/null
end
complete --command wintrail --arguments '(__complete_wintrail)'
