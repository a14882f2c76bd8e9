"""Black-box fault testing. It uses only the `wintrail` commands and the HTTP API."""
