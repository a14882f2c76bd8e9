"""Runs a small cluster under faults while its lines are tiered, expired and deleted many times over."""
