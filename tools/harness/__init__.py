"""Starts clusters, simulates machines and sends requests for the tests and tools. It judges no answer."""

from .cluster import Cluster
from .commands import ScenarioError, run_command
from .deployed_cluster import DeployedCluster
from .http_client import HttpClient, HttpStatusError, Json, Response, make_tls_context
from .loopback_cluster import LoopbackCluster
from .machine import Machine
from .polling import poll_until, wait_until
from .simulated_cluster import SimulatedCluster

__all__ = ["Cluster", "DeployedCluster", "HttpClient", "HttpStatusError", "Json", "LoopbackCluster", "Machine",
           "Response", "ScenarioError", "SimulatedCluster", "make_tls_context", "poll_until", "run_command",
           "wait_until"]
