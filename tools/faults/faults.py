#!/usr/bin/python3
"""Records and checks client histories, and injects faults. See docs/internals/fault-testing.md."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from fault_testing.command_line import main  # noqa: E402

if __name__ == "__main__":
    sys.exit(main())
