#!/usr/bin/python3
"""Records and checks client histories, and injects faults. See docs/fault-testing.md."""

import sys

from fault_testing.command_line import main

if __name__ == "__main__":
    sys.exit(main())
