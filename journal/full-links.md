# Telling a full link from a late one

A late round trip shrinks the link window only while the machine's byte rate stays at its peak (`LinkMeter`).
