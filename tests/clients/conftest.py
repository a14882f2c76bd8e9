import sys
from pathlib import Path

# For local_cluster, when only this directory is run.
sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))
